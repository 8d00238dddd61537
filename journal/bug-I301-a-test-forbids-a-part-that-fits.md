# I301. Other tests' programs commit a part of a test's write

State: mended

**How it showed.** `a_mount_shows_only_writes_that_will_land` writes 3 MiB where 2 are free, and demands that another mount show none of them. It failed in three of four runs of all the tests: the kernel cuts the write into parts,
and the first had been committed by itself. Sometimes that filled the store, and the rest got ENOSPC. Alone, it passed over 350 times, most under load.

**Cause.** All the tests are threads of one process. Each program that another test starts gets a copy of this test's descriptor, and closes it in `execve`. Any close commits the file, as it must.
A mount that logged the caller of each flush showed it at the first try, beside the tests of `commands` and `access`: 39 of the file's 43 flushes came from their children, in `execve`, one of them when 1,045,232 bytes had been written.

**Wrong guesses.** The timer that commits after 5 s. And the late end of an earlier opening on the same mount, which can do the same, but was not what happened. The test was first loosened, and then ignored.

**Mend.** The file system was right. The test runs in a process of its own, with its first assertion back, and writes the old contents through the other mount.
