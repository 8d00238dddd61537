# 482. Running and writing a program are hidden locks

**Problem.** A rank knew who ran or wrote a program only in memory ([179](179-who-runs-a-program.md)), with a list of files in its ledger for takeovers and moves ([416](416-a-list-of-running-files.md)). Whoever it could not ask was passed after 45 s, and a doubt became ETXTBSY after 90 s.
That left four open bugs (B252, B2103, B2250, E2251), and a tester found three ways to a false ETXTBSY ([B2421](bug-B2421-a-program-that-nobody-runs-is-busy.md)). Each mend had brought the next.

**The rule.** Nobody is passed by a timer, only by an eviction. A lock that is idle is only a lease.

## Options
| Option | Verdict |
|---|---|
| An ordinary shared lock for each run and opening, on bytes beyond the users' | Tried before. A start went from 0.9 to 2.2 ms, and it failed 8 of the 26 cases of programs |
| That, kept for 30 s | Tried before, and lost with its machine. An idle lock never lapsed, opening an executable for writing became slower, and the locks' requests got the answers of commits |
| Give a lock back as soon as its use ends | On paper. It is the simplest, and lapses after a takeover too. But each start outside a tight loop is then two records at one rank, and waits for the store |
| Writers announce themselves in memory, and only a commit takes the row | On paper. It keeps the old announcements, with their gaps at a move |
| **Rows of their own, an idle mark in memory, and the writer's lock in the record of each change** | Built |

## The design
- **Rows.** A file has a head with two counts, and a row for each client and kind. So the guard on every commit is one read of an absent row, and works when the file is at another rank. They revoke no lease on the directory, and earn no intent.
- **Idle.** At its last use's end a client says so, in a message. The rank then takes the row away for any rival, unasked. The next use resumes it by a query. A successor has no marks, which is safe, and clients repeat them.
  A run's lock is given back after 30 s, and a writer's within 0.1 s. A program that is started again within a second stays in use for a second, so a loop asks nothing.
- **The writer's lock rides** on the making of an executable and on each change of its contents, which keep their early replies. Opening an old one takes a request, as it took a query. The opening goes on as soon as that is applied, before it is durable.
- **A change beside a runner's row is refused at once.** Its client then asks for the writer's lock, and sends the change again. So only one kind of request waits, and always at the file's own rank.
- **A request waits a second at the rank,** which asks the rivals, through their sessions' ranks if the file has moved. It ends in ETXTBSY if one has shown that it uses its lock, and otherwise in "ask again". A caller fails at its third ETXTBSY, and never for the other.
- **After an eviction** a runner takes its lock again, naming the version that it runs. It stops only if that has changed. Until it knows, it gets no lease on pages of another version. A writer never stops for its lock.
- **Tickets.** The machine's own requests have a range of their own, between its callers' and the contents'.

`crates/models/src/programs.rs` checks these rules in every state, with nine flaws. The simulator has scripts, a random run with its own judge, and four planted breaches.

## Figures
Medians of 300 calls in µs, for three runs in turn, on three cores of a busy machine and the local store. Both are optimised builds, and the new one has all other changes of the same day.

| | `bec01b4e` | Now |
|---|---|---|
| Make a small data file, as the control | 1,646, 3,041, 1,714 | 2,597, 1,585, 2,878 |
| Make a small program | 1,854, 2,800, 1,767 | 3,045, 1,708, 3,359 |
| Open each of 300 programs for writing, and close it | 544, 448, 446 | 649, 574, 646 |
| The same for one program | 553, 467, 388 | 156, 178, 181 |
| Overwrite one that has run on another node | 5,752, 6,046, 6,274 | 4,338, 2,588, 3,612 |
| A node's first start | 5,604, 5,373, 4,477 | 9,155, 4,636, 10,078 |
| A second start, under an idle lock | 1,310, 1,075, 1,299 | 2,702, 1,281, 2,098 |
| A start in a loop | 1,187, 1,121, 1,348 | 1,790, 1,058, 1,356 |

The control shows how much the load swung. So the first opening of an old program for writing costs 0.1 to 0.2 ms more, as a change does beside a query, and a start outside a loop costs one query more.
Making a program at first took 1.3 to 1.8 times as long as making a data file, in six runs, since each lock's return made the journal append. They now go back together every 50 ms, and it takes 1.1 to 1.2 times as long.
A writer beside a paused node on which the program had ended waited for 45 s on `bec01b4e`. That whole case now takes 3 s.

## What is left
- A node that is evicted for its lock also loses whatever else it holds, and stops if that was a lock or an unsafe change. Before, it was passed and its job crashed.
- The idle mark does not outlast a takeover or a move. A node that is silent through one, within 30 s of a run, holds a writer up until its eviction, as it did before.
- A file that was opened before it was executable is locked only from its next commit.

## Wrong guesses
- A lock's row was first to keep its client's run alive after an eviction, since only a rival removes it. But a replayed commit does not look at the rows, so only the version counts.
- The simulator's scripts made every file with mode 0777, and so gave each a lock. That showed two real costs, which are mended: giving a lock back broke a client's habit of syncing, and a new program's rename across ranks lost its early vote.
  It also shifted one script into [B2420](bug-B2420-a-size-lease-stays-behind-after-a-move.md). Three others then met a request that they had not staged. Scripts now make files with 0666, which sends what they sent before. Random seeds keep 0777.

## Tests that were replaced
The rank's eight tests of announcements went with those. The simulator has one for each promise among them, with real clients. The limit of 1,024 programs has gone. B2250's case had `cp` fail after 90 s, and now has it wait.

## Review
A model that had not written it tried it on real processes. It found [B2423](bug-B2423-a-rank-forgets-which-locks-are-idle.md) and [B2424](bug-B2424-a-script-becomes-half-a-program-as-it-starts.md). Starts and writes on three nodes held through kills, handovers, moves and pauses, as did a restore, a seal, a drain and killed waiters.
The three ways to B2421 now end in success: after 0.0 s, after 0.2 s, and as the daemons return.
