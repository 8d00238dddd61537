# E19. An older rank map passes for the latest if no daemon remembers better

State: mended

**How it showed.** A rank was added. With every daemon down, `rank-map` was replaced by a copy from before that. The cluster came
up `healthy`, and the added rank's directory gave ESTALE. A revocation or a drain was undone in the same way.

**Cause.** Only a running monitor or server could tell that the map had gone back.

**Mend.** The monitors keep a second copy, `map-copy`, and none takes up a change of ranks, of revocations or of the key until that
has it (`monitor/src/second_copy.rs`). A monitor that starts reads it, and puts it back if it is the newer, as it would a record
that a server remembers. So the cluster does not even stop. A second copy that is lost or damaged is made again from the first,
and a restore from a backup deletes it.

Both objects may go back together. So each such change also leaves its record in a new object, `map-after.HASH`, named after the ranks and revocations that it
replaced. Putting older copies back does not take a new object away. A starting monitor follows these sequels from the record that it found, and puts the last one back.
If they have been deleted as well, it still stops at the manifest of a rank that the map lacks. Beyond that, all that a revocation wrote to the metadata pool has been
taken out of it, which is a restore of that pool by hand.

**Test.** `an_older_rank_map_undoes_no_change_of_ranks_and_no_revocation` in `crates/sim/tests/sim/lost_history.rs`, and the case
`older_rank_map_after_every_daemon_has_stopped`. That case used to pass on any warning at all, and now wants the file.
`two_older_copies_of_the_rank_map_undo_no_revocation_and_no_drain` has both copies go back past four changes. With one revocation, it used to be expected to fail.

**Cost.** Two more reads when a monitor starts, and two reads and two writes for each such change, whose sequel stays until a restore. Those wait while that object is out of
reach, and takeovers wait behind them. Otherwise a takeover does not touch it. Not measured.

**Review.** A map that went back past mere takeovers left running clients waiting for ever, which is
[E22](bug-E22-clients-ignore-a-map-that-went-back.md). Both copies were flipped, cut, deleted, made unreadable and put back, under running
monitors and before they started ([E20](bug-E20-check-misses-damage.md)). `two_older_copies_of_the_rank_map_do_not_pass_beside_a_rank_that_they_lack`
tests the look for a forgotten rank. That was before the sequels. Those were only read, for ranks that return to an earlier state, for a monitor that dies between the map and its sequel, and for a restore.
They hold, but a sequel is skipped, with a warning, if even the store's reserve is used up.
