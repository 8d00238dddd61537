# A1101. An eviction takes an open file that has no name, and its node goes on

State: mended

**Found by.** A model that tested ranks and drains, on real processes: `ranks/an-eviction-takes-a-synced-tmpfile-and-stops-nobody.py`.

**How it showed.** A job synced an `O_TMPFILE` file, and its node was silent until it was evicted. Afterwards `read` gave ESTALE and `linkat` ENOENT, but `mount --state` said `serving`, so nothing ran the job again.

**Cause.** An ended session has nothing open, so the file was purged. The client stopped only for lost changes, bytes and locks.

**Mend.** After an eviction the client opens each of its open files again (`client/src/contents/stop.rs`). That keeps a file from the census that is under way, which used to take it even if the node was back at once. If a rank says of any such file that it does not exist, the client stops.
That includes a file that another node has removed or replaced meanwhile, and one in a removed sealed tree. An open directory that has been removed was empty, and stops nobody.

Keeping all unlinked files for some time after an eviction was weighed. It only moves the limit, and a full store evicts just in order to free them.

**Cost.** One query for each open file after an eviction. A node now stops even if the file's reader, such as a forgotten `tail -f`, would not have missed it.

**Test.** `contents::tests::nameless` in the simulator, and the case `a_mount_stops_if_an_eviction_takes_an_open_file`.
The simulator's judge has the same rule both ways: a client has a loss once it is told that a file is gone which it has had open since before an eviction. It must stop then, and still may not stop without a loss.
