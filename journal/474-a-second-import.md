# 474. A second import

**The problem.** A site imports a tree, lets users in, and imports again for what the source has gained. That undid their `chmod`, and brought back what they had removed or renamed ([A2373](bug-A2373-a-second-import-undoes-users-changes.md)). [Journal 190](190-importing-whole-files.md) chose to keep no notes, and two sides alone cannot show which has changed.

## Options
| | Why not, or why |
|---|---|
| The later ctime wins | It compares two machines' clocks, and the import itself moves the copy's. If both sides have changed, one change is lost. A removed name has no ctime |
| One time for each directory: a missing name that is older must have been removed | A source directory's ctime moves with each new name, so a removed directory would come back whole |
| Refuse a second run once users have changed anything | That is the run which a site needs |
| A note on each file | It costs a request and a row for each, and goes with the file that is removed |
| **A record in each directory** | Chosen: 24 bytes a name, and two requests for each directory |

For each name the record has a digest of how the copy looked, and one of the original's state. So a run is a three-way merge, and needs no clock.

## What turned up
- **A removed directory takes its records along.** To skip it in silence could lose what the source has gained below it, once the source is deleted. So a directory's state is the sum of all below it, and the run walks the source to compare.
- **"Move that away" was the remedy for a file in the way,** and now looks like a user's rename. The first version marked a name that had been reported, and let it arrive once it was free. A tester's random runs showed what that does: a user writes a file, a run reports it, the user renames it, and the old one is back. The mark is gone, and the remedy is to copy by hand.
- **Lists are set in several steps,** and a kill between them would look like a user's `chmod 0`. The inode is marked meanwhile.
- The first version counted a file that users had written as kept, if its source was the same. Four cases insist on the failure, and are right: the source then has the only copy of the old contents, and the exit status is what tells a site that it may delete that.
- The first plan kept all of a record in extended attributes. An inode has 128 KiB for those, its users' included. Long records go to the metadata pool.

## What is left
A record is written after its directory has been filled. The other order would be worse: a name that never arrived would pass for removed. So what a killed run brought, and a user then removed, comes back.
