# F1205. After a repair, snapshots' ids begin again

State: mended

**Found by** a tester (a model).

**How it showed.** A cluster of one rank had removed its backups' snapshots, and then lost its ledger. After the repair, `restore` took an old backup for the latest, and a backup that gave up an old one removed a snapshot that had been taken by hand.

**Cause.** The ids went on from the highest that was still stored. A folder orders its backups by them, and removed a snapshot by its id alone.

**Mend.** A repair that recovers rank 0's ledger moves them on by a thousand million, from the floor of [E1220](bug-E1220-repair-gives-a-number-twice.md). A folder removes a snapshot only if the nonce agrees too.

**Test.** `a_lost_ledger_gives_no_snapshot_the_id_of_an_old_backup`.

**Cost.** Scheduled snapshots have longer names after such a repair.
