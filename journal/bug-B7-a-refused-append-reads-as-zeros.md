# B7. An append that a full store refused reads as zeros

State: partly mended

**How it showed.** A reader that had the log open before its writers got zeros in place of the lost append.

**Cause.** The kernel had taken the append's size, and ignored the short read ([144](144-zeros-from-a-lost-append.md)).

**Mend.** That of [B6](bug-B6-a-growing-log-reads-as-zeros.md): `read` goes round the cache.

**What is left.** As there: what still uses the cache, such as `sendfile`, can show the zeros.

**Test.** The case of B7.

**Cost.** That of B6.
