# 508. Confirming a change only if another client has looked

**Problem.** Since [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md) the rank asked, before each removal, rename, truncation and change of attributes, whether its caller still lived. That was one of each call's three round trips.

**The idea.** The question is there so that nobody sees the old state after the caller may have died. But the caller was alive at the sending. If no other session has seen or changed the rows since then, nobody can tell that the change was not made at that moment.
The deadline already bounds the sending on the holder's clock: it is 2 s after a time which that clock had surely reached. So no message has a new field. A client now sets only `bars_readers` for such a change, and `must_confirm` only after a lost race, which is always asked about.

## Counting every look
A table of 16,384 slots has, by resource, the last session to look, when it did, and when any other last did. The table in `rank/src/coherence/looks.rs` lists what counts.

| Question | Options | Choice |
|---|---|---|
| Where to count reads | At each kind of task, from its plan, as a prototype did. Or where an operation asks whether a row is durable yet | The second. Whatever can reveal a row must already ask that, so peers' fetches, votes and background work came with no code |
| Capabilities | At the grant, or at the end | At the end: a release, an answered revoke or a lapsed one. The holder may use its copy until then |
| The board | Readers stamp each answer. Or the rank stamps a row when it withdraws it | The second, since all readers would write to the popular rows' lines |
| That stamp's time | The turn's. Or the end of the lease under which the board was open | The second. Readers go on answering after the turn's time was taken, for as long as the rank's thread is kept from its core. It costs questions for 0.5 s |
| Snapshots and takeovers | A stamp at each place where one ends. Or when the next change is judged | The second. No change is judged during either, and it costs one question |
| A whole cache that ends | Each of its capabilities. Or everything | Everything. Ending a cache costs nothing per capability, and should stay so |

A client's bound on the holder's clock falls behind by 5% of the time since it last heard that. So it takes older and older looks for new ones, until a question tells it the time again. That needs no further message, and `confirmations_total` shows what it costs.

## What it gains
| | Changes | Questions before | Now |
|---|---|---|---|
| `chmod`, rename and unlink of a job's own files | 3,000 each | 3,000 each | 0, 2 and 1 |
| `rm -r` of a tree that another node had read and linked | 3,002 | 3,002 | 64 |
| `micromamba create` | 56,877 | Not counted | 8 |

By itself it takes `chmod` from 448 to 300 µs through a mount, a rename from 659 to 504 and 568, and an unlink from 707 to 550. [509](509-what-polling-gains-and-costs.md) has the method and the other switches.

## A mistake
The first form let an unseen change wait, unasked, behind another's open question. It then had no place in the line, and was asked only once the first had been made. The test of [B2005](bug-B2005-confirmed-changes-of-one-file-go-one-at-a-time.md) failed. A change that has to wait behind a guard is now asked at once, as before.

Three scripts passed at first with their breach planted, since another way counted the same look: a reader's answer came with a capability, and a run of absent names made the client fetch their directory whole. They now stage one way each.

## Transactions: not built
A change across ranks is still always confirmed. Its own fetch reads the rows at the other rank after the sending, and its author has usually just looked there under another session. So fetches, prepares and votes would have to name the client, and a vote say how long its rows had been left alone.
That is four messages' layouts for one round trip, in a call that also waits for a fetch, a vote and a commit.

## Tests
`models/src/callers.rs` has the rule, five kinds of copy that the rank does not see being read, and eight new flaws. `sim/tests/sim/looks.rs` kills a program with its change on the way and looks in each way, and notices four planted breaches. Its control shows that with no look the change is made unasked.
A look under a predecessor is only in the model. Seven older scripts in `callers.rs` staged the question by sending a change and nothing else. They now have another client look first, and assert what they did.
