# An outside check of early replies

Intents, the conflict rule and [witnesses](126-witnesses.md) replaced write grants within an hour. Someone who wrote none of
that code then read it for what a legal but unusual order or timing would do, and staged each idea in the simulator.

## Four defects
Each has a script in `shared_directories.rs`, which fails without its mend (f23812f).

| What went wrong | Why | The mend |
|---|---|---|
| An early reply did not come true after two takeovers in a row. A's create was refused early, and its replay was still undurable when B was let in and removed that name early. At the next takeover B replayed first | The conflict rule noted the reads of early changes. A replay is not answered early, but it can be lost and replayed all the same | A replay's reads are noted too |
| An acknowledged create ran again as a new change, and others were not kept from its directory meanwhile | An intent for a subtree reached it through a directory that another rank's prepared exchange was about to move. A successor applies that first, and then finds the directory outside the intent. Only moves that had been applied were looked for | An intent does not reach through a directory that a transaction has locked |
| A confined client locked the directory above its path, and all below that | It was argued that a directory with two branches in which a session has worked must be inside its path. But if the path's directory is replaced, the old ones look like branches | An intent never grows past a directory that has the last name of the path |
| A confined client kept its intent on a directory that had been moved out of its path, for as long as it liked | Refusals renewed intents, and only successes were checked against the path. `rmdir` of a hard link to a file there was enough | Only what could earn an intent renews one |

The witnesses' author found the first in a larger scene of the model, at about the same time. The last two lock nothing until a holder is lost with its witnesses.

One cost went with them, and was not measured. For as long as any session was absent, every read of a row looked through all the intents that the
ledger had had for its directory, even if a witness had left nothing to lock. Now only the sessions that owe replays are listed, and each leaves when it is back.

## What held
By reading, unless a seed below reaches it.
- What an early change reads without a claim: the counts that a link shows are noted, the check of a credential's path is not replayed, and whether a file's counts are cached decides only revokes.
- Purges, migrations and drains claim the directory that they work in, so they wait for an absent session. Their commit is a record on this rank, which follows the early changes.
- A seal's steps, and any change that meets a mark, are never early. A revoke that lapses is durable before the change goes on.
- A successor walks up as many levels as its predecessor did, and a replay gets its new directory's intent even beyond the bound of 4,096.
- Nothing was found in `crates/witness`, or in the adoption of a tail.

## Suspected, and left alone
- **Holes on a cold successor.** A hole's dead rows are deleted until the scan meets a cold block, and a file may have 256 holes that are not swept. So the replays
  of more than that, all undurable at once, might be refused where the originals were not. With 900 holes and tiny blocks the successor did leave some unswept, and no replay differed.
- **The bound of 4,096.** Each new directory takes an intent for two seconds or more, and at the bound a session cannot earn one for a subtree either. So one client that makes
  more than about 1,700 directories a second should start to get late replies. That is from the constants, and was not measured.

## Seeds that notice
None of 2,000 mixed seeds noticed `NoReadConflicts` or `ShallowIntents`, so passing them said little about those rules. Their workers seldom meet in a tree, most of them have a
witness, and once a journal jams each worker soon stops at a read. `--jobs intents` has up to twelve workers change a few names in small trees, and hardly read. Its main fault
jams a journal, kills the holder with its witnesses, and lets the clients back one by one, often into the successor's own jam.

| Breach | Seeds that noticed it |
|---|---|
| `ShallowIntents` | 31 of 342 |
| `UndurableIntents` | 30 of 1,283 |
| `NoReadConflicts` | 30 of 1,437 |
| `ReplaysReadNothing`, the first defect above | 8 of 3,000 |
| `IntentsIgnorePreparedMoves`, the second | **None** of 3,000, although exchanges of directories and a fault were added for it. Only its script notices it |

The suite now demands that chance notices the first three.

**The judge gave up on some seeds,** which counts as a failure: first on one of 3,000, with no breach planted. It had dozens of overlapping exchanges of directories,
whose replies do not say what they swapped, so a wrong order showed only much later. The order in which replies were sent was no help as a hint. A separate search, of the names alone
and with each transaction fixed at its last vote, found an order that goes past the call at which the judge had stuck. So a client now looks both names up after each exchange,
which only adds to what is checked.

| With no breach | Seeds | Wrong answers | The judge gave up |
|---|---|---|---|
| Before those look-ups | 35,000 | 0 | 6. Only the first was searched apart, so five have no verdict: 16117, 17626, 28389, 29788 and 30782, on the code of 5f02231 |
| With them | 25,000 | 0 | 0 |

The 20,000 of those that ran together had 80,000 takeovers and 4.4 million early replies. The table of breaches is from before the look-ups.

## Chaos
Chaos had the fault, `kill-with-witnesses`, and lacked the load. Its clients keep to a few directories, so they earn their intents once. With `--wandering` the library's clients also
change the names of 24 directories in one tree, and each goes round 32 directories of its own too slowly to keep their intents.

| Breach | `Linearizable` findings with `--together`, on three ranks | With `--wandering`, on one |
|---|---|---|
| `NoReadConflicts` | 0, in 23 faults | 5, in 11 |
| `UndurableIntents` | 0, in 22 | 22, in 10 |
| `ShallowIntents` | 0, in 20 | 90, in 11 |

Each is one run of 40 s on RADOS. With no breach, two runs like the last column's kept every promise through 50 faults. So did three on three ranks with mounts, through
245 deaths of holders and witnesses and other faults, and 1.4 million calls. Those three shared their machine with the simulator, and ran with `--starved`.
Chaos has no test of the two new breaches, and its clients are not confined.
