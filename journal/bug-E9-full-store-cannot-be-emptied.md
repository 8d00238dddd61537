# E9. One job fills the store, and then nothing can be deleted

State: mended

**How it showed.** A job wrote until the store was full. Then `rm`, and even a new client's `ls`, hung on both stores.

**Cause.** A session and a removal must be journaled, and nothing was kept for that.

**Mend.** The store has a reserve, which only servers, monitors and a restore may write to. On Ceph that is what lies beyond the
full ratio or the quota, as for Ceph's own metadata servers. The local store calls itself full with an eighth of its disk left, or
1 GiB. Each rank asks both pools for their room every 2 s and as its journal grows. With none left it answers ENOSPC to whatever
adds something, and goes on with sessions, locks, removals, renames and truncations. For a while it also commits blocks that are stored already. `status` warns with `store_full` at a tenth
left.

**Test.** `a_full_store_is_reported_takes_nothing_new_and_has_room_again_after_a_few_deletions_and_a_takeover` in
`crates/database/tests/database/full.rs`, and the cases `full_disk_cannot_be_emptied`, `full_ceph_cannot_be_emptied` and
`full_store_beside_a_snapshot_survives_a_takeover`.

**Cost.** The local store holds that much less. Servers can pass a Ceph quota by their journals and a step of compaction. On a
full metadata pool a create now fails where it waited. Each rank sends Ceph's monitors a `df` a second. The rank's status has a
new field. There is still no way out but more space if something other than rankfs uses the reserve up, or an OSD reaches Ceph's
fail-safe limit.

Two faults of the case `full_ceph_cannot_be_emptied` were corrected, and what it demands is unchanged. It closed the big file only in a
child process, so the file stayed open and rightly kept its blocks. And it lowered only Ceph's full ratio, while an OSD goes by the highest
of its three ratios, so it had to write gigabytes within its minute.

**Review.** A takeover beside a backup on a full Ceph worked, and so did `rm -r` after it. By reading, no replay and no
participant's commit is asked for room. Two faults were found, [E30](bug-E30-full-ceph-beside-a-backup.md) and
[E31](bug-E31-full-store-refuses-a-hole.md). The corrections of the case are right: its file could never be freed, and with one
ratio lowered a busy machine had filled 81% of the 90% after 106 s. Migrations were not held back, which is [E23](bug-E23-migration-fills-the-reserve.md). The simulator's store has
no reserve, and nobody tried to drive an OSD to its fail-safe limit. Chaos took a long write that a full store cut short for an
error with no cause. It now writes the rest, and that must fail. Its job of locks also left a file of the C library open and
locked when a second open got ENOSPC, so that the other jobs waited for ever. It now closes it. The case of a full Ceph often
missed its 20 s, which is [E32](bug-E32-room-comes-back-late.md). Four cases named `full_…_is_foretold_and_emptied` fill each store with
and without a snapshot, and want a warning first, and then a takeover, a hole, `ls`, `rm`, `snapshot remove` and new writes.
