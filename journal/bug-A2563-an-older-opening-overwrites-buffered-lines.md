# A2563. An opening that is older than a log's lease overwrites its buffered lines

State: mended

**How it showed.** A second node opened a new log for writing, with no `O_APPEND`. The first then appended six lines. The second sought to the end and wrote there, over the third line. It needed no fault. [An attack](510-an-attack-on-the-lease-on-logs.md) found it.

**Cause.** Only an opening recalled the lease, and that one had come before it.

**Mend.** A client that has the file open for writing also recalls the lease before it shows a size or reads to the end, once for each version. Nodes that only read still wait for nothing.

**Test.** `an_opening_that_is_older_than_the_lease_finds_the_true_end`, in `cases/contents/logs.py`.

**Why the model missed it.** It has no opening that lasts while the lease is taken.

**Since [650](650-no-log-is-buffered.md)** no line is buffered, so there is no lease to recall. The case is now `an_opening_that_is_older_than_the_lines_finds_the_true_end`.
