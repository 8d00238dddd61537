# B1002. A linked `RWF_APPEND` write by io_uring overwrites another node's bytes

State: mended

**How it showed.** Its thread waited in `select` on the ring. None of another node's 4,096 synced bytes was left.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/a-linked-append-by-flag-overwrites.py`.

**Cause.** A ring was known only by a worker or by `io_uring_enter`. Any other call meant a plain write.

**Mend.** A write is plain only if its call is seen to be ([340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `a_linked_append_by_flag_overwrites_nothing`, which fails on `938540b6`.

**Cost.** That of [B5](bug-B5-append-by-flag-overwrites.md).
