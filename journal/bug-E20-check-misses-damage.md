# E20. `check` passes a damaged store, and waits for ever on a stopped rank

State: mended

**How it showed.** By reading: `rankfs check` could not notice a flipped byte in a block, a ledger, the journal, the rank map, or a
table that its holder had cached or that only a snapshot had. The test of the command fails with the search of the store taken out.

**Cause.** It asked the ranks for their rows, and read only packs from the store. Of a block it asked for one byte.

**Mend.** It first reads both copies of the rank map, the list of revocations, and each rank's manifest, ledger, journal and tables,
those of its snapshots too, straight from the store (`database/src/inspect/damage.rs`). That needs no daemon. If anything is damaged,
or a rank has stopped, it says so and ends. It reads and verifies every block of the present, unless it is given `--skim`.

**Test.** `crates/sim/tests/sim/every_harm.rs` harms each kind of object in six ways, under a running holder, before a takeover and before
every daemon starts again. No answer may be wrong, nothing may wait unless the status names the object, the check must name it, and the
true object must bring everything back. It found [E21](bug-E21-two-harms-cost-too-much.md). The command itself is tested by
`check_names_a_flipped_byte_in_what_a_backup_or_a_successor_would_need` in `crates/rankfs/tests/cluster/mount/backups.rs`, and on
Ceph by the case `every_kind_of_object_can_be_put_back_on_ceph`.

**Cost.** A check reads the tables once more, lists the metadata pool once for each rank, and reads all contents. Not measured.

**Review.** `check` and `journal verify` ran in a loop for a minute beside two writers, snapshots, backups, migrations, handovers and killed holders, and never reported damage. `check` named a lost table. By reading, it does not look at a table's keys, nor at contents that only a snapshot has.
