# The second check from outside

After the last fixes, someone who had written neither the system nor `rankfs chaos` listed the promises again, reviewed
the checker's changes and repeated the campaign. [`chaos-runs-before-the-mends.md`](chaos-runs-before-the-mends.md) has the runs.

## The silent death of seed 312 was the system's
Its inner process died after the audit, without a word. The first answer (5513515) was a guess, and let that one process
skip its exit handlers. That changed the test, and left every other process as it was.

A C program that only connects, writes and returns from `main` showed a cause:

| At exit | Segmentation faults |
|---|---|
| Ceph is well: idle or with writes in flight, exit quick or slowed | 0 of 120 |
| Ceph stops at about that time | 0 of 70 |
| The same, with exit slowed by 1.5 s | 3 of 30 |
| Ceph stops and starts again, with exit slowed by 8 s | 40 of 40 |

`exit` destroys librados's table of options and OpenSSL's locks, while librados's threads still run. One that then
reconnects uses both. A chaos run stops Ceph just before it exits, so it aims at that window. Seed 312 left no core and no
signal number, so this is its likely cause rather than a proven one. Any server, mount or command could have ended so.

- *Shutting librados down first* must wait for operations that a silent store may never answer.
- **Chosen:** every `rankfs` process ends through `runtime::exit`, which runs no handlers, and chaos has lost its exception.
  A library cannot choose that for its host, so **programs that link rankfs still have the window**; the header says so.

## The changes to the checker
| Change | As strict? |
|---|---|
| Each lasting file is searched alone (63a6f27) | Yes. Its calls read or set one file, and a history of independent registers is linearizable exactly if each one's is |
| Only a suffix of early replies may be lost (63a6f27) | Stricter: it only removes orders. It holds within a cell, not across a directory's cells |
| 20fc895 | Yes. It prunes less and leaves the model alone, so whatever passes has a real order |
| `NoLease`: stranded zombies, and a reader (4559d27) | Stricter. The breach is the same, and every campaign gained the fault |
| `NoHiding`: other faults, on RADOS (4559d27) | Yes. The breach is the same, and campaigns have those faults |
| `HastyTakeover`, redefined twice (6bfb26b) | **No.** With no fault in the run, it no longer showed that a paused store or a dead monitor excuses nothing. `other_faults_excuse_no_takeover` now does |
| `--starved` in the suite (091caf4) | **No**, though it has been there since that test began. The short run cannot fail on promises 17 and 19. No verdict on safety is affected, and campaigns do not use it |

## A promise that the load never reached
Prefix grants give early replies in a shared directory, to a client whose names have a prefix of their own. Chaos had
private directories and contended names, and neither is that. `--together` puts all the private names in one directory.
In a first 20 s run, with no mount, 19,915 of 39,719 changes then got an early reply.

## A file with a name had no links (seed 705)
A mount's `link` failed with `ENOENT` in 0.46 ms, too soon for a journaled error, so the kernel had refused it. It does
that when its link count is zero. The mount had removed no name of that file, so this was not the bug of
[25](25-what-chaos-found.md). But a rename from another rank had been aiming to replace the file, and lost the race.
A participant adjusts counts with its vote, so that readers need not wait. Until the abort, `stat` therefore said zero.
The history does not hold that `stat`; a script in the simulator gave the zero at the first try.

- *Showing 1 until the outcome is known* would be stale once the coordinator has replied.
- **Chosen:** whoever would be shown a zero waits while a transaction holds those counts. Other counts stay rough.

*The simulator excuses any link count while a transaction is prepared, and has no kernel to believe one.*

## Still open: two migrations were unfinished at the audit (seeds 811 and 819)
Both runs had killed a client in their last minute, and the audit begins just after every node has been restarted. A
successor holds changes up for one cache lease, 10 s, where an absent client may have had something cached. `rankfs check`
gives an unfinished migration 3 s. This script gets the same message from a sound cluster: kill rank 1's only server, pin
a directory to it, list that directory through a mount, kill the mount, start the server, and check. The check failed after
4 s, the pin succeeded after 11 s, and a second check passed. Three scripts in which the client died before the pin did not.

So `rankfs check` is wrong to call that damage. It should wait while all that it finds is a migration, and report one that
outlasts an eviction. That would also make the audit more patient, so it needs a second reader and a new campaign, and has
had neither. The failures stand.

**Takeovers seem to keep dead clients alive.** In 811 a client was killed in the first 10 s, and no rank evicted anyone in
the next two minutes; no migration ended in the last 107 s. The likely reason is that each successor starts the 45 s
afresh. So "evicted after 45 s" is a least time, and runs differ much in what they exercise: those of this campaign
completed from 0 to 40 migrations.
