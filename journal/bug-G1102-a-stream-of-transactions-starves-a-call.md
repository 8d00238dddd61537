# G1102. Behind a slow store, a stream of transactions starves a `chmod` or a listing

State: mended

**Found by.** A model that tested sustained load, on real processes: `load/links-starve-a-chmod.py` and `load/moves-starve-a-listing.py`.

**How it showed.** With commits of 250 ms, a `chmod` of a file that other ranks' jobs kept linking waited for over 61 s.

**Cause.** A waiter closes a lock's gate to newcomers, but that opened again once no holder had left for 200 ms. Holders leave in batches, one for each commit.

**Mend.** The gate, and a participant's patience, last for twice as long as that lock's holders have lately held it (`rank/src/locks.rs`). Those that wait at a gate are now also woken when it opens, even if its waiter has gone.

**Cost.** The stream pauses for the waiter. In one run each on a busy machine, the `chmod` took 1.1 s and the listing 1.7 s, and no call of the stream over 1.7 s.

**Test.** `behind_a_slow_store_a_stream_of_transactions_lets_a_conflicting_call_through`.
