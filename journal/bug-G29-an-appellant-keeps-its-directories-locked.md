# G29. A client that cannot reach a successor keeps its directories locked for ever

State: partly mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md). A holder died with no witness, and a client that had just been writing reached the monitors and not the successor. Another's rename into its directory was not answered in 52 s, and nothing would have ended that wait.

**Cause.** Those directories stay locked until the client has replayed or is evicted. G1's mend took away the eviction.

**Mend.** An appeal says for which holders the client has no early reply that is not yet safe. Such a holder lifts the locks, and the client keeps its session. An intent outlasts its changes by two seconds, so that covers a client that had paused in its work.

A client that does have such replies [deposits](168-deposits.md) them through any rank that it reaches, and its appeal then says that they are all deposited. The holder replays them as it would before an eviction, and lifts the locks if none is left.
Reading the deposits closes them to every other client, so it does that after 45 s, no sooner than an eviction would.

What is left: a client that reaches no other rank with which it has a session, or that comes after the deposits were closed, is waited for, as in [H22](bug-H22-intents-stay-locked.md), and no snapshot can be taken meanwhile. `status` names it. To end the wait with no loss, mend the path or move the rank by `rankfs rank fail`.

**Test.** In `unreachable`: `nobody_waits_for_the_replays_of_a_client_that_appeals_and_has_none`, which was not run without the mend, and `the_early_replies_of_a_client_that_appeals_are_hidden_from_nobody`. `nobody_waits_over_a_minute_for_a_client_that_appeals_and_reaches_another_rank` is for the deposits. `nobody_waits_over_a_minute_for_the_replays_of_a_client_that_appeals` is expected to fail.

**Cost.** A field in appeals, and a byte or so for each client that is vouched for.

**Tried and failed.** Evicting such a client once somebody had waited 45 s for it was written, and taken out again. It turns a wait into lost changes of a live client, which is G1 itself, and the simulator's judge allows no eviction for a fault of the server's.

**Review.** `nobody_waits_for_the_replays_of_a_client_that_appeals_and_has_none` fails without the mend. `a_client_that_appeals_is_waited_for_only_where_it_has_replays_and_returns_to_no_stale_cache` cuts a client off that owes replays to one rank and none to another, and kills both holders and then one again. Others waited only where it owed replays, and the client lost nothing and saw nothing stale.
A drain also waits for a client that appeals against the drained rank, and `status` names it.

Two ways to end the wait were thought through, and neither was built. Moving the rank to a standby that the client reaches would let one client's broken link depose a sound holder, and is no help if it reaches only monitors.
Carrying its replays through a monitor would put up to a window of changes on the connection whose orders and beacons decide the holder's fate.
Standbys and monitors could take deposits too, since they have the store and the key. That is not built.
