# E13. A replay that meets damage hangs its mount, and locks a directory

State: mended

**How it showed.** A table or a pack rotted while the holder had it cached. The holder and its witness died with early replies
that needed it. The client's replay never ended, so its session never rejoined and its intents stayed locked.

**Cause.** A replay's result has been promised, so it was never given an error, and was tried for ever.

**Mend.** The rank evicts that client. Failing only the one replay would let later ones run without it, and the rename that
follows a lost write would then destroy a sound file. An eviction loses the rest in order, tells the client of each, and keeps the
promise that only an evicted client loses an early reply.

**Test.** `a_replay_that_meets_damage_is_lost_with_all_after_it_and_locks_nothing` in `crates/sim/tests/sim/damaged_rows.rs`.

**Cost.** The node's other jobs lose their locks, and their changes that were not yet safe, at that rank.

**Review.** Beside [A7](bug-A7-second-half-of-a-lost-sequence.md)'s mend, the case `replay_that_meets_damage_hangs_its_mount` failed: its bystander was in the process group that had lost the append, and so rightly got EIO. It now has a group of its own, and must succeed as before.

The case's first form, in which the losing job itself must be able to create a file, still fails, by that EIO and not by a wait. The append
cannot be replayed without the damaged bytes, so it is lost. To let its job go on would let a script write a result, lose it, and then mark it done.
The changed case was run, and passes.

**Review.** The first form was judged again, by someone who wrote neither mend. It asks that a job which has lost a write unheard may then make a new file. That is `step >> log; touch done` with the step lost, which `a_job_that_has_lost_a_change_can_make_no_other_until_it_has_heard` forbids. So that form is wrong, and the changed one demands all else that it did.
