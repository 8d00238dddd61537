# A3053. An error that the program never had ends its exit's wait for room

State: mended

**Found by.** A tester (a model) found the child's `close`. The model that mended it found the other four ways, by asking who else is taken to have heard an error.

**How it showed.** On a full store, a job exited with 0 ahead of its held bytes, and `done` was made. Before that, a child had closed or synced an inherited descriptor, or had been killed, or one of the job's threads had been in `fsync` or `close` at the exit.

**Cause.** Stores through a mapping had one flag for "its writer has been told", and one for "its writer has gone", which any process set. And the machine set the first when an operation failed, whether or not anybody was left to hear that.

**Mend.** A piece keeps who has been told and who has gone (`client/src/contents/writers.rs`), and a store is counted on by each process until that one has had the error. The mount and the library say when a program has had an error, after they have seen that its thread will return ([journal 661](661-every-byte-has-its-own-writer.md)).

**Test.** The five cases of this number in `cases/contents/own_writers.py` fail on 0.3.0.

**Cost.** Stores that are refused for damage are now held until the file's last writable opening is closed, and not only until the first `msync` has failed.
