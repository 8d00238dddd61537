# 287. Draining a rank that has parts of snapshots

## The problem
A drain was refused while there was any snapshot. With daily backups there always is one, so a rank could retire only if every backup was given up.

## The options
| Option | Against |
|---|---|
| Empty the rank, and retire it once its snapshots have gone | It keeps its server for weeks, or for ever |
| Copy each part into the heir's snapshot | It copies shared tables up to 127 times, and all their packs |
| Send queries to the heir under the retired rank's number | Clients and peers resolve ranks everywhere, and the heir would have to ask itself |
| **Leave the parts in place, and have the heir show them as one with its own** | A few more reads of rows, and only in those snapshots |

Only the last was built.

## How it works
An inode's rows and entries count in the part that has the inode, so copies that a migration had made do no harm. Stubs between the merged ranks vanish.
Two stubs that lead outside take turns, since the older may lead back and nothing says which it is.

The rank hands its heir the rows of blocks that snapshots keep, and retires once its packs are only snapshots' and its manifest says so. When a snapshot goes, the heir deletes
what only that had, and then changes the retired rank's manifest. A backup whose snapshot has a part on a rank that retires before it is copied fails, since it would lack that part.

At first the heir took those blocks for freed just then, so later snapshots kept them too. The test of a removal found that. Their rows now name the first snapshot that lacks them.

## What is left
No snapshot can be taken during a drain. `check` and `repair` do not read an estate.

## Review
A snapshot and a backup from before a drain were both whole after their files had been deleted, an older snapshot had been removed, and the heir's ledger and manifest had been damaged and repaired.
The three tests that expected a drain to be refused have successors that read the snapshot or restore the backup afterwards, which is what the refusal protected. They are as strict.
