# 652. Every timer whose end lets somebody go on

**Problem.** Eleven finds had one cause: a timer stood in for a proof, and assumed that queues are short and that every client is back at once. So all the durations in `crates/rank` and `crates/client/src/machine` were listed. Most only pace a retry, a report or a sweep. These let somebody go on. The verdicts come from reading, except where a bug's entry names a test.

## Where a wrong end could lose data or answer wrongly
| Timer | It assumes | A long queue | A handover or takeover | A silent third party |
|---|---|---|---|---|
| The holder's lease, 0.5 s | Clocks' rates | It runs from an append's sending, and a message leaves only once it is covered | The old holder journals that it has stopped | Only the store takes part |
| The cache lease, 1 or 10 s, and the lapse of a revoke | Clocks' rates | The client counts from its sending and the rank from the arrival, and each renewal travels behind the revoke | The ledger says who is behind, and how long leases are | It ends at the client by itself |
| A recall of pages or of a size, 1 s | A node that is in touch gets it at once | **Failed** behind a stalled store: [B3012](bug-B3012-a-recall-lapses-before-it-has-left.md). A queue on the node's own link counts as its being held up | The next row | A reader's answer needs nobody else. A storer's may, and has the row after next |
| A successor's wait for hellos | Live clients hear of it, and are heard | **Failed** in a storm | **Failed**: [B3010](bug-B3010-a-handover-lets-a-write-pass-pages.md) | **Failed** beside a silent monitor: [B3011](bug-B3011-a-silent-rack-leaves-old-pages.md) |
| A storer's recall, 45 s of silence. In touch, it lets changes pass after 0.8 s | The changer's sync waits for the page instead | The storer's time is counted in its own looks | **Open**: a storer that stays silent through a takeover is passed after the second for hellos ([B24](bug-B24-a-store-of-a-stale-value-is-lost.md)) | The same bug, for a recall of a whole file |
| A deaf node's recalls lapse at once | It has not come back | Any release ends it | A successor knows of none | **Failed** after a new connection: [B3013](bug-B3013-a-node-stays-deaf-after-it-is-back.md) |
| A recall of a log's lines, 1 s | The lines take no time | **Failed** | **Failed** | **Failed.** All three have gone with the buffering ([650](650-no-log-is-buffered.md)) |
| An eviction, 45 s or 10 minutes | The client has stopped relying on its locks | The client counts from the sending of what was last confirmed. An eviction is always reported | Silence is journaled, and counts only while the holder is caught up | Time without the store or the monitors is excused |
| A client's doubt of its locks, 30 s | Its withdrawals arrive within 15 s | **Failed**: [C3020](bug-C3020-a-queued-write-lands-under-the-next-holder.md) | Each sending to a new holder is judged anew | A lull needs most monitors, so a silent one only shortens the time |
| A change's deadline, 2 to 32 s | Clocks' rates | It is on the holder's clock, and judged at the commit. Its extension could outlast a lock, which C3020 mends | A new holder gives its own clock | A late change is asked about, and never made unasked |
| A question's guard, 0.2 s and up | Nothing | Its lapse makes the question void | The question is put again | The same |

## Where a wrong end costs only order, time or an error
| Timer | At its end | Why that is safe |
|---|---|---|
| A waiter's place, 0.3 s, and its call, 0.15 s | Another gets the lock first | The lock still excludes. The rank's own pauses are excused. It **failed** for takeovers and moves: [C3021](bug-C3021-a-newcomer-passes-a-locks-queue.md) |
| A holder's time to confirm its lock, 3 s | The asker is refused | The row says that it is held. One that may only be kept gives ENOLCK after 120 s, and never a false refusal |
| A kept lock, 25 ms | It is given back | Others ask for it. Marks **failed** while that was held up: [C3022](bug-C3022-a-kept-lock-makes-a-false-deadlock.md) |
| A program's rivals, 1 s | The request is refused, and repeated | No timer passes such a lock |
| A takeover's phases, 10 ms | The next phase begins | What is unfinished stays locked |
| The grace before a purge, 4 s | A census begins | It needs every answer. An owner that is 5 s late counts as using every file |
| The grace before blocks go, 4 s | They are deleted | A slow reader starts again from the new extents |
| Idle intents and read grants | The journal says that they have ended | It is the record that counts, and not the time |
| A participant's patience, 0.1 s, and a peer's, 3 s | It votes no, or dials again | Only the coordinator decides, and a prepared share waits for that |
| Turns and gates for writers, readers, transactions and recalls | Others go first | They only order tasks that are each checked when they run |
| A snapshot's pause, 0.2 s | Changes go on | That attempt at a snapshot is given up |
| A lease on a log of 0.3.0, 45 s from its claim | The other writer goes first | Its client then appends its lines after that. It arises only in an upgrade, on a full store or with a silent node |
