# B11. Appends are torn and misread if `fcntl` has set `O_APPEND`

State: mended

**How it showed.** Records that two nodes wrote after `fdopen(fd, "a")` were torn in the stored file, and a reader got them in the wrong place.

**Cause.** Such an opening went through the cache, which cuts a write where a page ends and keeps it at the kernel's guess of the end.

**Mend.** That of [B6](bug-B6-a-growing-log-reads-as-zeros.md). It needs Linux 6.6.

**Test.** The two cases of B11.

**Cost.** That of B6.
