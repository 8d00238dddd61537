# C64. An exchange of directories can give ESTALE while another node exchanges them too

State: mended

**How it showed.** Two nodes exchanged three directories, within one parent and across two, while one of them also used the files inside. Its 21st exchange gave ESTALE.
Plain renames between parents gave none in the same kind of race, nor did exchanges with no other user.

**Cause.** The kernel gives this error when it finds a directory that it has under another parent, and cannot take the locks to move it. The mount avoids that by a node id for each parent (`mount/src/kernel/directories.rs`).
After a rename it moved the ids that its table had at the two names. But another thread's look-up can put others there meanwhile, and the kernel moves those that the rename found.

**Mend.** The mount remembers the ids that each thread was given at its last two names, and moves those (`mount/src/kernel/lookups.rs`). Callers that it cannot see still go by the table, as it cannot tell them apart.

**Test.** The case `an_exchange_of_busy_directories_gives_estale`. Without the mend its 45th exchange gave ESTALE. With it none of 1,438 did, in two runs.

**Cost.** A copy of the name for each look-up. Not measured.

**Tried and failed.** Noting which node ids the kernel will move when the rename arrives, and not after it is made. The error then came after 78 and 177 exchanges.

**Review.** Somebody else ran the case again, and none of 903 exchanges failed. They also raced exchanges with ten other kinds of call on four names, from up to four mounts. None of 16,000 calls gave ESTALE.
