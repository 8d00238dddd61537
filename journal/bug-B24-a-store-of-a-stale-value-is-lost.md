# B24. A store of the value that a stale page already has is lost

State: open

**How it showed.** It came with the mend of [B2](bug-B2-write-back-commits-whole-pages.md). One node had a flag mapped, and another set it and synced. With no lock or
`open` between, the first cleared it and synced. It stayed set.

**Cause.** A write-back commits only the bytes that differ from those which the kernel was given. The kernel does not say which were stored to.

**Mend.** None. The mount gets the same page whether the program stored that byte or the one beside it, so committing it would bring B2 back. That was worse, since it undid
bytes that only one node had written. A mend would have to drop other mounts' pages before each commit. Where two nodes write the same bytes, take a lock, which renews the
page.

**Test.** The case of B24, which is expected to fail.

**Cost.** None.
