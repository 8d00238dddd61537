# C35. Two renames of one file still both succeed for callers that the mount cannot see

State: mended

**How it showed.** Two mounts each ran in a PID namespace of its own, as in a container that serves the host. While another process used each, both claimants were told that they had won 34 of 300 tasks.

**Cause.** The mend of [C1](bug-C1-two-renames-both-succeed.md) follows each thread's look-ups by its number. The kernel gives all these callers the number 0, so any other request hides the pair.

**Mend.** `mount/src/kernel/unseen.rs` goes by the kernel's lock and not by the thread. A rename has the new name's directory to itself during both look-ups. So when such a caller finds an inode that the kernel has been given at another name, the helper looks for a name in that directory. If its look-up arrives, no rename is there. If it does not, the caller gets an inode of its own, and so the rank decides the rename. A listing, a link, a removal or a rename in the directory settles the doubt too.

**Test.** The case `callers_that_the_mount_cannot_see_both_win_a_rename`, which fails without the mend, and `unseen_callers_exchange_does_nothing`. `unseen_callers_can_use_what_another_node_has_renamed` checks that other calls are not harmed.

**Cost.** Only for such callers: two errands of the helper when a file is first found at a new name. The loser of a race waits about 0.2 s, as does a removal or an `O_CREAT` that is the first to find it there.

**Limits.** Where the helper cannot reach the directory, as in one that is closed to a squashed root, the doubt ends a second after the file was last found elsewhere. A rename would then have to stall for that long between its look-ups. An `O_PATH` descriptor that is made while the directory's lock is taken for 0.2 s cannot be reopened through `/proc`.

**Tried and failed.** A stand-in that is good for nothing else: on a loaded machine the helper was late, and `fstat` of an `O_PATH` descriptor gave ESTALE.

**Review.** Somebody else found that the timer let both win with no stall at all ([C41](bug-C41-unseen-callers-both-win-out-of-reach.md)). Reading found no wait for the helper that lacks a limit. The first two cases failed with the old program. `unseen_callers_can_use_what_another_node_has_renamed` passes with it, as it should: it guards against harm from the mend.
