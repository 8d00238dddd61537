# G481. Stuttering nodes keep a dead node's lock

State: mended

**How it showed.** Five idle mounts froze for 10.5 s at a time, out of step. A dead node's lock stayed for 600 s.

**Cause.** Any client that was heard after 10 s of silence put off all evictions for 3 s, since [others might be queued behind it](50-overload-must-not-feed-itself.md).

**Mend.** A straggler's silence bounds the length of that queue. So it shields only clients that have been silent for at most twice as long (`sessions/stragglers.rs`). After an outage or a takeover all have been silent equally long, and are shielded as before.
Nodes that keep freezing for over 22 s, one waking every 3 s, can still stretch the 45 s to twice their pause.

**Rejected, on paper.** A renewal carries its sender's clock, which tells a frozen client from a queued one. But a client whose dials fail shows nothing of that wait.

**Test.** `stuttering_nodes_keep_no_dead_nodes_lock` got its lock after 45 s, and without the mend not in 60.
