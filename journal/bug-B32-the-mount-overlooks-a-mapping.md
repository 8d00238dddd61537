# B32. A read into a mapping is lost if that has moved, or another user opened it

State: mended

**How it showed.** In an attack on the mend of [B21](bug-B21-a-read-into-a-mapping-is-lost.md). A program lost a whole read after `mremap`. One that had its output from another user lost 4.6 of 8 MiB.

**Cause.** The mount kept each thread's mappings until a new page was served, and looked only at users who had opened a file for reading and writing.

**Mend.** It keeps only the fact that a thread has no such mapping, until a page is served or the thread's memory changes size, and it looks at every user (`mount/src/ops/mappings.rs`).

**Test.** The two cases of B32.

**Cost.** Each `read` by a program with a shared mapping of rankfs reads its mappings from `/proc`. While a page of the mount could be stored to, other programs' reads take a look there too. Not measured.

**Review.** Someone who did not write it put a private and a shared mapping at one address in turn, made the shared one writable by `mprotect`, and read into each while a neighbour kept mapping both files.
None of 4 MiB was lost, and nothing reached the privately mapped file.
