# I301. A late close commits a part of a test's write

State: mended

**How it showed.** `a_mount_shows_only_writes_that_will_land` failed once in a run of all the tests, at the assertion of what the two mounts show. That did not say which mount, or what it showed. Alone, the test then passed over 350 times, most under load.

**Cause.** Inferred, since the failure was not seen again. The test wrote a file's first contents through the mount under test, and the kernel reports a last close late. If that falls between the parts of the next write, of 3 MiB, it commits the first part, which fits in the store.
Staged with such a close, the same assertion failed: the other mount showed that 1 MiB. That is a right answer, so the staging was wrong.

**Mend.** The first contents are written through the other mount. The demands are the same, and a failure now shows what was read.
