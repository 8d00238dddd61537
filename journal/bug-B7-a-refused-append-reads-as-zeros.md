# B7. An append that a full store refused reads as zeros

State: mended

**How it showed.** A reader that had the log open before its writers got zeros in place of the lost append.

**Cause.** The kernel had taken the append's size, and ignored the short read ([144](144-zeros-from-a-lost-append.md)).

**Mend.** That of [B6](bug-B6-a-growing-log-reads-as-zeros.md): `read` goes round the cache. Through the cache, a read of the lost bytes fails until their writer has been told ([B40](bug-B40-a-refused-write-vanishes-before-its-error.md)).
After that the file has shrunk, as in [B8](bug-B8-a-read-beside-a-truncation-shows-zeros.md).

**What that left.** What is left of B8.

**Test.** The cases of B7. `sendfile_of_a_refused_write_shows_zeros_if_the_helper_is_late` was expected to fail.

**Cost.** That of B6.

**Final mend.** A refused write is held, so the file no longer shrinks, and an append that is refused was never shown ([journal 164](164-a-full-store-drops-no-byte.md)). The open case passes, as does `append_that_was_refused_never_lands`.
