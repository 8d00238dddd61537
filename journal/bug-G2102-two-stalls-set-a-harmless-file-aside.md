# G2102. Two stalls of 1.3 s set a harmless job's file aside

State: mended

**Found by** a tester (a model), on real processes. It came with the first mend of [G23](bug-G23-a-request-kills-every-holder.md), whose review had suspected it. By reading, `938540b6` has it too.

**How it showed.** The serving threads of two holders each stood still for 1.3 s in a job's write, as they may for a page from swap. The job got EIO and lost its last write, and so did each rerun until `rank resume`. Three runs of three.

**Cause.** The watchdog reported a stall as it did a crash, and the report stayed though the task then ended well.

**Mend.** A report now says which it is. Requests are refused only after two crashes. Stalls get them put off, as kills do ([G2100](bug-G2100-two-kills-set-a-harmless-change-aside.md)). And a holder that finishes the task withdraws its report, for background work too (`rankfs/src/commands/watchdog.rs`).

**Cost.** A request that really hangs each holder, or uses up its memory, is no longer refused. It costs a holder after 10 s, 20 s, 40 s and so on, until its client is evicted: see G23.

**Test.** `bounds::a_change_in_which_holders_were_killed_or_stalled_is_put_off_and_never_refused` and `stalls_that_have_ended_are_held_against_no_task`, in the simulator. They use the new kinds of report, so they could not be run without the mend. The tester's case, which needs `ptrace` and aims by the black box, failed before and passes.
