# I12. One test stalls the others for 45 s

State: mended

**How it showed.** Now and then a test of backups gave up on an unmount after 35 s, and a test of evictions found that its client had been evicted before it began.

**Cause.** The tests of the cluster share one process. One of them kept a file open on a mount that it paused until its eviction. Each program that any other test started meanwhile had a copy of that descriptor, and waited for the paused mount to close it.
That is from the times in the logs, and from reading.

**Mend.** That test's reader is a process of its own, with the same demands. Someone who did not write that change found it as strict.

**Test.** None of its own.

**Cost.** None.
