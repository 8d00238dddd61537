# H22. A client that never finishes joining keeps its directories locked

State: open, with a proof and three failed attempts

**How it showed.** In the rank's tests. A holder died with no witness. A client that had an intent said hello to the successor and renewed, but never said that it was ready. Another's look-up in that directory still waited after a quarter of an hour.

**Cause.** The client may have early replies there that only it knows of, and it is not silent.

**What was done.** An honest client now has [other ways](415-replays-round-a-broken-path.md) for its replays, through each monitor and standby, and its deposits are replayed first.
What remains is a client that is heard, and whose replays arrive by no way. `rankfs status` names it, whether or not a request waits for it.

**Cost.** None beyond those other ways. Its directories stay locked until its path is mended or an administrator evicts it.

**Why no rank can end the wait.** No rank can tell it from an honest client. Take two runs. In one, the client has early replies that died with the holder and its witness, and its path passes each hello and drops the large packets after it. In the other it has none, and sends only hellos.
The successor gets the same bytes in both, so it must do the same in both. If it lets others into those directories, then in the first run they act on a state that lacks changes which a client was told were done, and that client's replays no longer fit. If it evicts, those changes
are lost though the client was never silent. So it must wait. No length of time tells the two runs apart, since the first can last as long as the second.

It needs a takeover that finds no witness, and reaches only directories that the credential has just changed, and where it could as well remove things. A confined one gets no intent outside its path. `rankfs blocked` names the client, and `rankfs client evict` ends it.

**Tried and failed.** A rank was changed so that neither a hello nor a renewal counted as contact while the session owed replays. The test below then passed. But an honest client looks just the same behind a path that passes its hello and drops the
large packets of its replays. That one was evicted within 69 s, which loses changes that it was told were done, though it is not silent. The change was taken out, and `censuses::a_client_whose_replays_do_not_arrive_is_not_evicted` now guards against it.
Closing a connection that renews too early would stop only an attacker who does not then repeat its hello.

**Tried, shipped for a few hours, and undone** ([the patch](bug-H22-eviction.patch)). A session that had been in touch for ten minutes without bringing its replays was evicted once somebody waited for it. That is the attempt above with a longer timer.
It destroyed a live node's answered changes on a guess, and needed a weaker promise 18. It was not far-fetched: [G1760](bug-G1760-monitors-refuse-relayed-replays.md), a bug of our own, dropped an honest node's replays on every way.
A wait that an operator can end is better than a loss that nobody chose.

**Tests,** in `crates/rank/tests/server/censuses.rs`. `a_client_that_never_finishes_joining_does_not_keep_its_intents_for_ever` is expected to fail. `a_client_that_never_finishes_joining_is_named_and_not_evicted` guards against that patch.

**Review.** This was recorded as impossible to mend, and was opened again. The argument holds only while a sign of life can come without any replay, and while such a client gets early replies. Both can be changed:
- Give a limited credential no early replies. It then has nothing to replay, and any other can remove the whole tree anyway. But each change of each confined or squashed mount would wait for the store, which is worse than this defect.
- Let each hello and each appeal carry the next piece of the replays, and count only those as signs of life. Whoever is heard then comes to an end, though a hostile one can take hours. [G29](bug-G29-an-appellant-keeps-its-directories-locked.md) needs the same.

The second was not built: it would evict an honest client whose path drops the hellos that carry a large replay, and a hostile one could still take hours. The test stages the easier half: a client that renews before it is ready, which no correct one does.

**The first was built, and failed** ([the patch](bug-H22-no-intents.patch)). The simulator's and the rank's tests passed with its rule. But it costs more than speed.
- Copying and removing `/usr/include/linux` took 12.6, 12.6 and 12.5 s on a confined mount, against 4.5, 3.4 and 3.6 s on a plain one. That was a debug build with the local store, on a busy machine.
- Such a mount has nothing to deposit, so its jobs wait for a rank whose journal stalls. The fault test `deposits_of_a_limited_credential_are_kept_though_it_is_revoked` hung for that reason.
- The case of H11 can no longer stage its lost reply.
- A credential with no limits could still do the same.

Every honest node of a careful site would pay that, so that a hostile one cannot lock directories which it could as well empty.
