# E37. After the rank map has gone back, running clients wait for a holder that never served

State: mended

**How it showed.** Ranks were given to holders that never reached the store. Then every daemon died, and the map was replaced by an older copy. The cluster came up, and a client that had been running all along never found it.

**Found by.** A reviewer of [E22](bug-E22-clients-ignore-a-map-that-went-back.md), in the simulator.

**Cause.** E22's mend counts on the store to refuse an epoch that is given twice. The store had not seen these, so they were given again, and no rank's epoch was above the one that the client knew.

**Mend.** A client also takes a map that gives an epoch which it knows to another holder. It then follows that map for every rank, even to a lower epoch.

If every rank had two or more such holders in a row, the new map looks just like that of a monitor which lags. But the map that a client knows came from some monitor, which still has it or has read the store since.
So a client that is shown an older one on a new subscription asks all the monitors, and follows it if all show one (`client/src/machine/monitors.rs`).

That took an answer from every monitor. Now, if most show an older map, it asks them when they last read the store. One that has read it since the client got its map, and found none as new, settles the matter.

**Tried and failed.** Map versions were made to follow the wall clock, so that the first map after the older copy was newer than any that a client knew. Three scripts then broke the simulator's rule that no epoch falls as versions rise.
The rule is right: restarted monitors that had yet to hear a living holder could call its clients away. Making the jump only once every rank is active would avoid that, for one more map to every client after each takeover. That was not built.

**Test.** `clients_follow_a_rank_map_that_has_gone_back_past_a_holder_which_never_served` in `crates/sim/tests/sim/lost_history.rs`, which failed without the mend. So did the one after it, with two such holders, which now also keeps one monitor out of reach.

**Cost.** Two small messages with each such older map.

**Review.** On real processes, with one rank and one such holder, a running mount went on in 0.1 s. The old program took 6.6 s, by when the rank had yet another epoch. With two such holders both still waited after 30 s, as is said above. That is one run of each. Nine handovers beside a paused monitor misled no client.
