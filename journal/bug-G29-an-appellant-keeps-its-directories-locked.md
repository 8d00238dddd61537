# G29. A client that cannot reach a successor keeps its directories locked for ever

State: mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md). A holder died with no witness, and a client that had just been writing reached the monitors and not the successor. Another's rename into its directory was not answered in 52 s, and nothing would have ended that wait.

**Cause.** Those directories stay locked until the client has replayed or is evicted. G1's mend took away the eviction.

**Mend.** An appeal says for which holders the client has no early reply that is not yet safe. Such a holder lifts the locks, and the client keeps its session. An intent outlasts its changes by two seconds, so that covers a client that had paused in its work.

A client that does have such replies is asked for them through the monitor or standby that has vouched for it ([415](415-replays-round-a-broken-path.md)). So whatever keeps it from being evicted also carries its replays.

**Test.** In `unreachable`: `nobody_waits_for_the_replays_of_a_client_that_appeals_and_has_none`, and `the_early_replies_of_a_client_that_appeals_are_hidden_from_nobody`, which has taken the place of the expected failure.
`nobody_waits_long_for_the_replays_of_a_client_that_appeals` sends 300 through a monitor or a standby, with a takeover among them, and catches the breach `OnlyTheFirstRelayedPart`.

**Cost.** A field in appeals. Parts of 64 KiB share a connection with the holder's orders, and a client may send the same part to each monitor and standby.

**Tried and failed.** The second mend had the client [deposit](168-deposits.md) its replies through another rank. That took 45 s, and did nothing for a client that reached no other rank, or came after the deposits were closed.

Evicting such a client once somebody had waited 45 s for it was written, and taken out again. It turns a wait into lost changes of a live client, which is G1 itself, and the simulator's judge allows no eviction for a fault of the server's.

A drain still waits for a client that appeals against the drained rank, and `status` names it.
