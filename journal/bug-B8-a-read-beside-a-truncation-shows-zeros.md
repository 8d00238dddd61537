# B8. A read beside a truncation shows zeros

State: partly mended

**How it showed.** A file with no holes was written and cut back again and again. Readers on both mounts got zeros.

**Cause.** The kernel pads a short read, and keeps its larger size if anything has touched the inode meanwhile.

**Mend.** That of [B6](bug-B6-a-growing-log-reads-as-zeros.md): `read` goes round the cache.

**What is left.** As there: what still uses the cache, such as `sendfile`, can show the zeros.

**Test.** The cases of B8. `sendfile_beside_a_truncation_shows_zeros` is expected to fail. It had zeros in 4 of 1,304 copies before the mend and in none of 665 after, but its cause is still there.

**Cost.** That of B6.
