# A2780. A repair gives up the files that a backup had left out

State: mended

**Found by.** The author of backups with contents, a model, which left it as a known issue. No release had it.

**How it showed.** After a restore onto empty pools, `rankfs repair --yes` removed each file of a left-out tree. One that had any bytes left went to `lost+found`, with zeros for the rest.

**Cause.** Nothing in the store told a block that was never copied from one that was lost.

| Option | Why not, or why |
|---|---|
| Have the restore mark those files as imported without contents | It would rewrite tables offline, in the middle of a command that may be killed at any step. The pool may also still have their blocks |
| Store the backup's list of left-out files | A file that is later moved into a project, and then loses a block, could never be repaired |
| Keep the list in the metadata pool | The next restore erases it, and the blocks are still missing |
| **Store the ids of the blocks that the restore did not find, in the data pool** | Chosen. The restore already looks for each, in order to seal it |

**Mend.** A repair first looks for such a block in the backups that it was given. Otherwise it leaves the file alone, and says how many blocks there are.

**Test.** The case of A2780.
