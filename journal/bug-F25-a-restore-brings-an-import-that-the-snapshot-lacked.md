# F25. A restore brings an import that the backup's snapshot did not show

State: mended

**How it showed.** A tree was imported while a backup was made. A mount of the backup's snapshot did not have it. After the restore it was there, whole.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** An import adds a layer to the tables, past the journal, with a row that asks for the tree to be given its name. A snapshot could have that layer and not the name, and the restored rank then did as the row asked.
That came about in two ways. The cut could fall between the layer and the name. And a snapshot keeps the tables that are there when its checkpoint *ends*, so it also got a layer that came after the cut.

**Mend.** A rank takes no layer in while it has a part in a snapshot, and tells the importer to ask again. And it is not ready for the cut until it has searched its rows, and found no tree that waits for its name.
It searches the rows, since a predecessor may have left one. It passes over rows that are damaged.

**Test.** `snapshots::none_has_an_imported_tree_that_has_no_name` in the simulator moves an import across a snapshot in 60 steps, and looks for that row in each snapshot. It fails without either half of the mend. It makes no restore.

**Cost.** An import's last step waits while its rank writes a snapshot's checkpoint. A snapshot waits for an imported tree to get its name, and is tried again if that takes 5 s.
Backups that were made before the mend stay as they are.

**Review.** On real processes, eight backups were made beside three importers, and each was restored. The top directory always had just the names that the snapshot showed. On the old program 7 of the 8 differed.
In 50 s of imports beside constant snapshots, with names taken meanwhile and two holders killed, all 285 snapshots succeeded, no command took over 0.6 s, and `rankfs check` found nothing. RADOS was not tried.
