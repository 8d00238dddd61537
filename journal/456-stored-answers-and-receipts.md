# 456. Stored answers to checks, and receipts

**Problem.** Every step of a path is a request, since nothing else is exact ([334](334-lending-only-names.md)). Four fifths of a pipeline's requests are such checks of a directory. The short way of [252](252-a-short-way-for-repeated-requests.md) still took the client's lock twice for each, the loans' lock, five others, and a read of `/proc`.
One unlisted open directory, of any job, turned it off for the whole mount (H34). And it did not cover a walk that begins below names which are not lent, as all of `find`'s and `du`'s do.

## Receipts
A prototype kept answers under one counter for the whole client. That counter advanced 70,000 times in one pipeline, and a fifth of the checks missed. A job that creates files would void everybody's answers all the time.

| Option | Outcome |
|---|---|
| One epoch, and answers by thread | The prototype, above |
| A list of the capabilities that each kind of read may use | Not built. It goes wrong silently when the cache learns a new way to answer |
| **The table notes the capabilities that one hit really uses** | Chosen. All reads go through `Table::get`, and all losses through `Losses::note` |

A *receipt* has, for each of those capabilities, one of its table's 4,096 epochs and that table's lease. Checking it is a few atomic loads. The lease is shared and not copied, so a renewal voids nothing.
A review of the loans gives a receipt too, which any loss voids. So after a loss each reader reviews once, and its stored answers stand unless a loan has really ended.

Receipts are the client machine's, and the simulator's stand-in for a mount repeats every kind of hit by them. The judge notices `UnvoidedReceipts` by script and at seed 0, and `EndlessReceipts` by script.

What the client cannot know ends one epoch of the mount's: a lent name in doubt, new rights told to the kernel, and a directory's place in doubt. Those are rare.
Each reader has its own 1,024 answers. A shared table would have had all pollers contend for the top directories' lines, and a poller can be starved while it holds a lock.
Debug builds compare each repeated answer with the cache and with the loans' book.

## The look at the caller
Each check read `/proc/PID/syscall`, to notice a rename or an `rmdir` of a lent name, which needs a look-up.

| Option | Outcome |
|---|---|
| Look nowhere, and answer such a change with ESTALE | The prototype. It uses up the kernel's one repeat, which stand-ins and moves need too. Not taken |
| Let a rename take a loan along to the new name | Not built. A slip there leaves a name in the kernel that nothing recalls |
| **Look only where the caller could change something** | Chosen. Software and the directories above a project are mostly somebody else's |

A caller who may not write to a directory can only fail there, with one exception that I found by reading. If another node makes the same rename meanwhile, the kernel finds one inode at both names and reports success before it checks anything ([C2321](bug-C2321-a-forbidden-rename-succeeds.md)).
`capget` stays, since a capability lets its holder write anywhere.

## Counts
`cases/names/call_costs.py` traces a mount, and fails if a call's trips change or its looks grow. These are for a file three levels down.

| Call | Trips | Looks before | Looks now |
|---|---|---|---|
| `stat` in somebody else's directories | 6 | 4 | 0 |
| Open, read and close there | 9 | 4 | 0 |
| The same `stat` while another job has a directory open | 6 | 5 | 0 |
| `stat` with two directories of one's own | 6 | 4 | 2 |
| Create, write and close there | 10 | 7 | 5 |
| Rename there | 13 | 41 | 24 |

The trips leave out those for lists ([457](457-no-second-trip-for-lists.md)). Counts of looks vary under load, so the case takes the cheapest quarter of 40 calls.
It first failed once in seven, when a new directory was not yet cached, and so now gives the mount up to six turns to become warm.
