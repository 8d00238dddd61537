# A2. Lost writes are told only to the descriptors that are open just then

State: mended

**How it showed.** With a full data pool, `prog > new; sync new; mv new result; sync .` exited 0 and left an empty result. The same followed an eviction.

**Cause.** The loss was noted in the file's openings, and went with them. A program that leaves its output to be closed by its exit hears nothing.

**Mend.** The loss goes on record for the file, in `client/src/machine/losses.rs`, until an `fsync` has heard it or the file is emptied. Meanwhile the file cannot be renamed or linked either,
so a script with no `sync` does not publish it. It can still be removed or written anew.

**Test.** `lost_writes_are_told_to_a_later_opening_and_to_a_later_sync_of_everything` in the simulator, and the cases of A2. The judge of contents now owes every reader what any successful sync of its file
has covered, and `breaches::forgotten_writes` shows that it notices the old behaviour.

**Cost.** A failed `close` does not count as hearing, since nothing says that anybody looked. So a program that did look may be told twice, and cannot rename that file for a minute unless it syncs or empties it.
Beyond 262,144 records, inodes share 4,096 more. A shared record refuses nothing, and goes a minute after any of its inodes has heard it.

**Review.** The original cases pass, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out. From reading only: the refusal ends a minute after it is first given, and a program that copies when a rename fails, as Python's `shutil.move` does, still publishes the short file. Only a sync is sure. Emptying the file on another mount does not clear the record.
