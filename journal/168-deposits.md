# 168. A job's order, and deposits through a living rank

## The problem
Two ranks know nothing of each other's early replies. If a job copies a file to rank 1 and removes the original at rank 0, a fault can keep the removal and lose the copy
([A7](bug-A7-second-half-of-a-lost-sequence.md)). Waiting for the first step mends that, but then a job that has once used a dead rank waits for it, and with it every task of its process group
([A60](bug-A60-tasks-wait-for-each-others-rank.md)) and every neighbour of a directory that the kernel has locked for it ([A36](bug-A36-waiting-sync-holds-its-directory.md)).

So the client had exceptions. A marker passed a rank that was 100 ms late. A task passed its neighbour's steps if their ancestors, their pipes and the files that they had read suggested that the two were unrelated.
A write-back counted for the jobs that had the file open. Each guess had a case that lost data ([A104](bug-A104-tasks-that-signal-are-not-ordered.md), [A114](bug-A114-stores-count-for-a-strangers-job.md)).
Early replies, order and no wait for a dead rank can all hold only if the first step is kept in some other place.

## The options
Only the last was built. The others were compared on paper.

| | The fence | Costs |
|---|---|---|
| Wait, with no exceptions | None needed | A60 and A36 in full. It remains what happens when no deposit can be stored |
| The client writes create-only objects `(session, n)` to the data pool | The rank makes the next name itself. That object must stay for as long as a frozen client may wake | Clients can read the data pool, so a key from the rank. A full or silent data pool stops jobs that write no data. A client that has only made names would first have to connect to Ceph. Nobody checks a deposit until it is run, and a late one leaks |
| The next rank journals the requests with the job's next step | The evicting rank asks every other rank | An eviction then needs all ranks alive. Deposits become part of the ledger, of drains and of backups. A sync has no record to put them in |
| **The next rank checks them, and adds them to one document of the late rank's in the metadata pool** | A number in that document | One more object for each rank, and a read of it every 10 s |

The last needs no key, since only daemons reach that pool, and no store in the client. The rank in the middle keeps no state. Receipts are signed under the cluster's key, so it stores no false deposit.

## What had to be settled
| | |
|---|---|
| The fence | An early reply is lost only by the eviction of a session that owes replays. Before the first such eviction, a holder swaps the document for one that takes nothing from earlier epochs, and keeps what it read. The store orders that swap against every deposit |
| Why by epoch, and not by session | A fence for each session would have to be kept for ever. The price: a client that cannot reach a successor which has begun to evict can deposit no more, and its job waits |
| Why only at the eviction | A takeover then reads nothing more than it did, and a client that is only slow to come back can still deposit |
| Who deletes | The rank's holder, every 10 s. It takes out what no session owes, once its journal is durable through the moment at which it looked. A retired rank's document stays, with at most its last 10 s |
| `client evict`, revocation, drains | Each ends in the same task, which runs the deposits before it frees anything. A revoked credential's are run too: they were allowed when they were answered |
| A full store | The data pool is not used. Daemons may write into the metadata pool's reserve, and a document has 8 MiB at most |
| Hostile deposits | Each receipt is checked, and the request is replayed with its credential's limits. A limited credential gets an eighth of the document, and none beyond half. An epoch that the map does not have yet is refused, since no sweep would take it |
| A document that cannot be read | The eviction waits, and `status` says why. A sync may have returned on the strength of it |
| `journal abandon-tail` | It discards the rank's deposits, which may build on the records that it gives up |

The model (`models/src/deposits.rs`) came first: one session, two changes, three holders that all go on for ever. Each of ten rules is shown to be needed.
Its first run failed, with a client that had told a successor that it had nothing to replay and still took an early reply from the old holder. The real client closes that connection first, so the model was wrong, and that is now the tenth rule.

## What it gains and costs
One process makes 300 files of 100 bytes through a mount, on the local store, with two ranks and a witness each. Debug builds at level 2, the old and the new in turn, on three cores of a machine whose load was about 60 on 32.
Medians of five rounds with their ranges, in microseconds for each file. At that load only the large differences mean anything.

| The job | `44879182` | This change | The mount's processor time, old and new |
|---|---|---|---|
| Keeps to one rank | 3,300 (2,910 to 4,680) | 2,700 (1,510 to 4,380) | 1,640 and 1,560 |
| Changes ranks after every 30 files | 2,530 (2,290 to 2,760) | 2,880 (1,920 to 3,340) | 1,230 and 1,320 |
| Changes ranks after every file | 11,900 (10,400 to 12,600) | 7,900 (5,140 to 10,400) | 2,480 and 2,130 |
| Makes a file at one rank and removes one at the other | 21,900 (20,500 to 26,200) | 17,400 (10,500 to 18,100) | 4,170 and 3,500 |
| Has two tasks, each on a rank of its own (for a file of each; load about 75) | 14,000 (12,900 to 17,000) | 8,950 (7,530 to 10,900) | 3,840 and 3,000 |
| The same as two jobs | 4,600 (3,980 to 5,560) | 4,490 (3,420 to 4,980) | 2,500 and 2,260 |

So the strict rule costs such a job nothing that the old one did not. It is quicker, because a held change now leaves when the step before it is safe, where it waited for a timer of 5 ms. That part was not measured by itself.
Two calls of the C library, the second behind a stalled journal, took 114 ms in one run.

On RADOS, eight jobs went to and fro while rank 1's holder was killed or stopped with no standby. In eight rounds the longest wait at rank 0 was 104 to 149 ms, at a load of over 100, and one deposit served all eight jobs.
The node and the servers were then killed, and none of 2,140 markers lacked its output.

## What went wrong
At first the rank checked receipts as a deposit arrived, and a client sent it again every 500 ms whatever became of its connection. In seed 1275 of `--jobs order` a client was cut off for 55 s, its deposits all arrived at once, and the rank overran its turn.
Receipts are now checked by the job that writes, off the rank's thread and only for each session's latest deposit. And a client sends none on a path that has gone silent.

## What is not covered
- A job is still one user's process group. `timeout cp a b; rm a` is two jobs, as are two commands of an interactive shell. With deposits, one order for each user would no longer wait for a dead rank. But a user's jobs on different ranks would then slow each other as one job's tasks do. It was not tried.
- Tasks of one process group that use different ranks now always wait for each other's appends. That halves their rate against two jobs, as the table shows. Before, they waited too, for up to 20 ms.
- A replay that needs a damaged row costs its session, deposits and all, as it did before.
- Nothing notices if the store goes back to an older copy of the document alone.
- A deposit holds a request as the wire encodes it, so that encoding is now a stored format. `stored_formats` guards it.

## Tests
`--jobs order` makes each worker of the simulator a job, and kills holders and clients together. Its judge holds each step to the order as it is answered, and again by the fates: no step survives a lost one before it, and no deposited change is lost.
`UnorderedSteps` and `UnreadDeposits` are noticed by seed 0. `UnclosedDeposits` is noticed by a script, and was by one seed in 300. The runs of file contents alone did not notice `UnreadDeposits` in 600 seeds, which is why that workload was added.
Seeds 3,000 to 4,499 of it pass. Of 1,000 to 2,999, before the mend above, only 1275 failed.
The 18 cases in `cases/names/order.py` that end with a loss of power all fail on `44879182`, and all fail with `UnreadDeposits` planted.

## Review
Somebody who had not written it read it and attacked it for about 25 minutes, on real processes. Ten of those were lost to a staging that blocked on its own paused mount.

**What did not hold.** `abandon-tail` could leave the deposits behind ([E350](bug-E350-abandoned-tail-keeps-its-deposits.md)), and `rankfs check` passed over a damaged document ([E352](bug-E352-check-misses-damaged-deposits.md)). Both are mended.
`timeout cp a b; rm a` loses both files, as it does on `44879182`, and is now a known issue ([A351](bug-A351-steps-in-two-process-groups.md)).

**What held,** once each, on the local store:
- Credentials that squash root or are confined, and one with both limits that was then revoked.
- A client that returns after its eviction, with or without a lost lock, or while the document cannot be closed. A holder that dies during the eviction. An eviction by silence.
- A drain, a backup and its restore, a pin, a seal, and another node's `rmdir` and rename, each begun while deposits were owed. A metadata pool with 8 MiB, 1 MiB or nothing left.
- Twelve mounts that deposited in one document through two ranks: none of 480 markers lacked its output.
- Files of 3 MB, 1.8 MB of small files, large extended attributes, and 400 directories with access lists of 500 entries.

Six jobs on two mounts also took random steps over three ranks while journals stalled, and all servers and one mount were then killed. What was left of each job had to equal a prefix of its steps on a local disk, no shorter than its last sync.
It did in 40 rounds on the local store, and in 6 on RADOS, where a holder and the standbys were paused instead. The simulator passed 4,200 new seeds each of `order` and `outages`, and 6,200 of `mixed`.

**A wrong guess.** A deposit's size leaves out the outcomes, so long access lists seemed able to take it past the largest frame. It could not be staged: the stalled rank stopped answering after about 290 such directories.

**The changed tests** are as strict. Those that wanted a job to wait now want its first step to survive a loss of power, which is what the wait stood for. The simulator's judge excuses a deposited change from a sync only because it never lets one be lost, and it now orders every step.
