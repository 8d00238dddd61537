# E1. A successor serves a journal that is known to have gone back

State: mended

**How it showed.** The journal's last segment went back by a few seconds under its holder. The holder reported damage, the
successor took over all the same, and none of 300 synced directories was left, under `healthy`.

**Cause.** Three parties had evidence, and none kept it. The holder's went with its release, a standby that had read further was
thrown away because it had halted, and a witness's tail that began beyond the journal's end only caused a warning.

**Mend.** One value, `Reached`, says how far a server has seen a rank's journal durable, and in which epoch. Holders, standbys and
successors put it in their beacons, and keep it when their job ends. The monitors store the highest in the rank map whenever they
write that anyway, as at each takeover, and give it to the next holder, which halts if the sealed journal is shorter. So the stop
lasts through `rank fail` and restarts, and ends when the latest copy is back. A gap before a witness's tail halts the successor
and counts in the same way. The evidence is void once a later epoch has written, or the tail has been abandoned, or the cluster
restored.

**Test.** `a_journal_that_goes_back_under_its_holder_stops_the_rank` and `a_standby_remembers_how_far_it_had_read` in
`crates/sim/tests/sim/lost_history.rs`, and `nothing_is_taken_from_a_tail_that_does_not_fit` for the witness.

**Cost.** A few bytes in each beacon and in the rank map, whose format is now 2, and at most one more write of the map when a rank
first serves. A rank whose journal has gone back, with no good copy, stays down until a backup is restored.

**Review.** Somebody else read it for a false stop: after a first start that dies, a deposed holder's beacon, a standby that had read a tail which is then cut, a restore, and a witness's tail that begins late. None was found, and no client's word reaches this check.
