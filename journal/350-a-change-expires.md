# 350. A change expires

A killed job's request can be on its way, or wait at a rank, for any time. Until now only a condition kept it from undoing later work: it named the inode or the version that it was meant for. That left three things.

- No condition shows that a file has been published by a rename of its directory ([A11](bug-A11-killed-jobs-truncation-lands-late.md)).
- A condition can starve, so removals and appends dropped theirs in the end ([A10](bug-A10-killed-jobs-rm-lands-late.md), [A45](bug-A45-killed-jobs-appends-land-late.md)).
- Truncations kept theirs, and many at once collapsed ([G1100](bug-G1100-nodes-that-rewrite-one-file-collapse.md)).

## The rules
**A deadline.** A change of names, attributes or length may be made for 2 s after it is sent, by its holder's clock. A mount keeps a killed caller until then. The deadline is judged at the commit, since a change can wait at its rank for longer than on its way.

**A late change is not refused.** The rank asks its client, which gives a new deadline if the caller lives. The change then goes first. A second question gets twice the time since the first, up to 32 s, so a slow link still works.

**A confirmation.** A change that has lost one race comes again without its condition. The rank asks whether its caller lives, and holds up later changes of the same files until the answer. So whatever went first had arrived while the caller lived, and is not its rerun's.
That guard lapses after 200 ms, doubled for each further question, and a change that then goes first makes the question void.

The model is `models/src/callers.rs`. Each of its flaws lets a change come too late, such as judging on arrival or waiting only for the first deadline. The simulator has the breaches `NoDeadline` and `UnguardedQuestion`.

## What else was weighed
| Way | Why not |
|---|---|
| Refuse a late change, and double its time | It goes to the back of the queue that made it late, so the queue after a takeover may never drain |
| Deadlines alone | Nothing keeps a killed program of the library, and a commit's bytes may have been acknowledged |
| Let refused writers back one at a time | Each turn takes a trip and a commit: by estimate, 84 s for 1,400 nodes |
| Let a change follow a chain of versions | The rank cannot tell a rival's version from a rerun's |

## A wrong guess
At first only the guard could confirm. It doubled until a slow client's answer fitted in, so one node on a link of 4.5 s held up every appender of a shared log for that long, where the release took 1.1 s. A model that tested the mend found that.
From its second answer on, a mount now promises to keep the caller until the deadline, which needs no guard. The others then waited 0.4 s. A program of the library cannot promise that, so on such a link it still holds up the file's other writers, for 6.4 s at most each time.

## Figures
A queue of 25,000 changes with lifetimes of 10 ms drained in 334 ms after a takeover, with 23,677 questions: `a_long_queue_after_a_takeover_drains_with_one_question_for_each_change`.

These are calls a second through the library, with a commit of 5 ms, on a very busy machine. **The new build was lightly optimised and the release fully,** so they do not give the cost. One appender is never asked anything, and serves as the control: the others fall no further than it does.

| | The release | Now |
|---|---|---|
| One appender | 2,433, 2,256, 2,471 | 1,429, 1,345, 1,231 |
| 60 appenders of one log | 4,259, 4,666, 4,694 | 2,431, 2,779, 2,602 |
| 8 clients that create files | 6,802, 8,175, 6,920 | 3,646, 5,100, 5,460 |

A job that is killed in an unanswered change now stays for up to 2.1 s, where it went in 200 ms. It stays for up to 34 s if that change had been late twice.

## What is left
A client that is killed with its job: [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md).
