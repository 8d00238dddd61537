# I300. The simulator's judge blames an eviction after a broken path and a pause

State: open

**How it showed.** One of about 14,000 new seeds, `--jobs outages` 1631203, said that a client "was alive, but was evicted". Seeds are dealt anew by any change of the protocol, so that one may no longer show it.

**Cause.** By its trace, the rank was right. Nothing reached it from 0.7 s on. The client's first unanswered renewal left at 3.6 s, so its path would have timed out, and it would have appealed, at 11.6 s. But it was paused at 10.7 s, for 39 s.
So the rank had heard nothing of it for 45 s. The judge allows an eviction only after 40 s of faults *at the client*, and the first 10 s were a fault at the holder.

**Not mended.** The judge should count the time in which a client's path is broken and it has not yet appealed. Just lowering its 40 s would let it pass hastier evictions.
