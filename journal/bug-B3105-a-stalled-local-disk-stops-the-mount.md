# B3105. A stalled local disk stops the whole mount

State: mended

**Found by.** A reviewer (a model) suspected it, and a tester showed it.

**How it showed.** While the disk of `TMPDIR` was frozen, one store to a large mapping stopped jobs that map nothing, and `mount --state` too.

**Cause.** The spill was read and written under the lock of the table of originals, on threads that serve requests.

**Mend.** The table only says what to read and write, and a thread that serves nothing does it. See [671](671-trusting-the-local-disk.md).

**Test.** `a_stalled_local_disk_holds_up_only_the_job_that_needs_it`, which fails on 0.3.0.
