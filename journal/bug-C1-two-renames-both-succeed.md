# C1. Two nodes' renames of one file both succeed

State: mended

**How it showed.** Workers on two mounts claimed tasks by `rename`, and both were told that they had won 5 to 23% of them. An exchange could succeed and do nothing.

**Cause.** The kernel looks up the old name and then the new. If the other node's rename lands in between, it finds one inode at both, takes them for hard links, and returns 0 without asking the mount.

**Mend.** `mount/src/kernel/lookups.rs` remembers each thread's last look-ups. If a thread finds an inode that it has just found at another name, with no other request in between, it gets a stand-in, unless the file really has both names. The kernel then sends the rename, and the rank decides. ESTALE would not do, since the kernel walks again only once and the race can recur. The table no longer lets two threads share a slot.

**Test.** The cases `two_nodes_claim_one_task`, `two_mounts_both_win_one_rename` and `exchange_does_nothing`, and the tests in `lookups.rs`. `rankfs chaos` used to keep mounts to `RENAME_NOREPLACE` on shared names because of this, and now races every kind of rename. With the cause put back, one run of 25 s with four mounts found calls that no order explains.

**Cost.** One more table look-up for each GETATTR and OPEN. Together with [A10](bug-A10-killed-jobs-rm-lands-late.md) and [H7](bug-H7-kernel-checks-nothing.md), 600 contested claims took 18 to 19 s in place of 13 to 14, in one pair of runs on an overloaded machine.

Callers that the mount cannot see needed another mend: [C35](bug-C35-unseen-callers-both-win-a-rename.md).

**Review.** Someone who did not write it raced files and directories, with and without `RENAME_NOREPLACE` ([C34](bug-C34-loser-of-a-rename-gets-eexist.md)), and from another PID namespace (C35). Side by side on an overloaded machine, making and claiming 500 files took 25 s against the old program's 11, and 500 directories 22 s against 17; nobody won twice, against 113 and 96. `two_mounts_both_win_one_rename` allows 45 s for 3,000 claims, and ran out of time there.

It did so again, for directories, with twice as much work as cores. The time goes on the kernel's checks ([H7](bug-H7-kernel-checks-nothing.md)): against the program from before them, 500 contested claims took twice the trips and about three times the mount's processor time, with a fifth more requests. In a directory that keeps changing, each check also reads the caller's stack. That has not been made cheaper.

**Review.** The cause is now a planted breach, `KernelAnswersRenames`, and in every run of `rankfs chaos` the mounts make the same rename at the same moment, 20 times a second. With the breach and four mounts, 8 of 8 runs of 5 s noticed it, and 2 of 6 on a machine so starved that each made under 10 claims. The test `two_winners_of_one_rename_are_noticed` then runs for longer.
