# E1225. `check` and `repair` do not read the contents that only snapshots have

State: mended

**Found by** its authors, who are models. The guide admitted it.

**How it showed.** A backup could have lost its contents while `check` passed. And a repair named no snapshot that shared a damaged block or pack.

**Cause.** Reading each of up to 127 snapshots as the present is read would take that many times as long.

**Mend.** All tables that any snapshot has are read once, merged, beside the present's. Of the rows that the present lacks, the packed bytes are read, and the blocks that a rank keeps for snapshots. Only if one is bad is each snapshot read by itself, to name those that need it. A repair stores which ranges it has given up, after which `check` passes again.

A second tester (a model) broke the first form of this in two ways. Damage went unseen in the part of a block that a file had cut off and a backup still had, since that block was neither needed there nor freed. So the reading of the present now passes on all the damage that it sees. And a repair gave up a whole object, which hid any later damage to it.

**Test.** `all_is_kept_or_told_of_a_snapshots_block_stopped` and `_serving`, `check_and_repair_see_a_retired_ranks_pack`, `damage_is_found_in_the_part_of_a_block_that_only_a_snapshot_uses` and `new_damage_is_found_in_a_block_that_a_repair_has_met`.

**Cost.** With any snapshot, both read the tables twice more, and those contents once. With 500,000 names and three backups, each of 1,000 rewritten files, in a development build on a busy machine:

| Seconds | Before | After |
|---|---|---|
| `check` | 1.78, 1.46, 1.13 | 2.94, 2.33, 2.80 |
| `repair` | 3.03, 3.33, 3.30 | 5.32, 4.65, 5.37 |
