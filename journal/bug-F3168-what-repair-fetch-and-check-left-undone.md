# F3168. A repair, a fetch and a check leave something undone or unclear

State: partly mended

**Found by.** Testers, which were models, before 0.3.0.

**How it showed.** As [608](608-a-second-attack-on-backups.md) and [601](601-an-attack-on-unread-mends.md) had left them.
- After a repair, `check` found a snapshot's lost pack.
- A fetch could not make a path of over about 4,000 bytes.
- `check` called a left-out file's contents lost, and once that was removed a repair reported a loss in the snapshot `restored`.

**Cause.** A damaged table hid the contents that it named, and the search came before the table was put back. A fetch used whole paths. Only the present files were compared with the list of left-out blocks.

**Mend.** The snapshots are searched again after tables have been put back. A fetch keeps deep directories open, and goes on from their descriptors. `check` and the search of snapshots read that list.

A file that is deleted from the folder while a backup runs is still noticed only by `--verify`, like one that is deleted just after. But no older backup goes for one that lacks it ([F3153](bug-F3153-a-sound-backup-goes-for-a-damaged-one.md)).

**Test.** The cases of F3168, which fail on 0.3.0.

**Not shown again.** [576](576-a-record-of-the-last-code.md) found `status` silent about a lost older segment of a journal. That was staged after a takeover, and after the journal had rolled over. `check` named the segment,
and within seconds the holder's next checkpoint had done away with it. So there is no case of it, and nothing was changed. It can last only while a rank writes no checkpoint.

**Still open.** `one_repair_finds_the_lost_pack_that_a_snapshots_damaged_table_hides` gave EIO in 4 of 9 runs, though `check` had passed. The cause is unknown, and no mend has been tried. The case is expected to fail.
