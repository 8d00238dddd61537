# File contents in the simulator

**Problem.** The client's code for contents became a state machine, so that the simulator could run it. That is worth only as much as the judge. The simulator's reference
for names replays every call in one order, and contents have no such order: a write takes effect between its call and some later flush, a killed job's write goes beneath
later ones, and an eviction may take a flushed write back.

## The reference
1. **Follow the rank.** Apply each `Write` that a rank commits to an array of bytes, and compare reads with that. It is exact and cheap, but it checks the client against
   its own commits. A client that drops a buffer and commits nothing would pass, and that was the defect to be found.
2. **Use one writer for each file.** Then the expected bytes are known. But the hard parts of the design are about two clients.
3. **Keep every change, and work out for each byte which of them a read may show.** The rules come from the promises, and are in `docs/promises.md`.

I built the third, which is the second wherever a file has one writer. A file takes 255 writes at most, and each puts a different value at any one position, so a single byte names its write.
Whether a position exists is checked in the same way as its value, and that checks the length. Logs are parsed into records instead, since an append has no offset until the rank gives it one.

The judge's excuses come from what the client was told, and not from which faults were in force. A call may fail only if its client has heard of an eviction, or met a full store, since the
file was opened. So a drain, a takeover or a bound excuses nothing, even in a seed that is full of other faults.

## What went wrong with the test itself
**A fifth of the first seeds never ended.** Jobs wrote near both ends of a chunk, so as to cross from one into the next. Compaction then joined the two ends into a block of 4 MiB, and the next
compaction fetched it in the tiny settings' steps of 32 bytes. Jobs now write around every second boundary, so no chunk is written at both ends. The price is that the simulator never compacts across a wide hole.

**The first deadline was for all the jobs together,** 60 s after the last fault. Seeds failed it while making steady progress through logs of 30 KiB, in the same small steps. Each call now has 60 s of its
own, and logs are shorter. Both changes were made before the test had ever passed, and neither hides a call that hangs.

**One client made all the files at first,** so the writers had few grants, and few of their commits were answered early. Now each client makes a directory of its own, and the run fails
unless some eviction takes back an early commit.

## What it found
The first version of the machine lost nothing to a bound, leaked no block and deleted none early. About one seed in a hundred failed, and each of those involved a killed job.
Each fix let rarer failures show, and one fix caused the next.
Those jobs' writes are *late*: the rank lays them beneath whatever was committed since their writer last looked.

| What happened | Outcome |
|---|---|
| A job was killed, and that made late the writes of a living job on the same client and file. The living job flushed, and an older job's bytes stayed on top | Mended: only a killed opening's writes are late |
| A late write went beneath its own client's earlier truncation, or its own job's earlier append, and was lost | Mended: a client never overtakes itself |
| A client counted a late write in the size that it reported, although another client had truncated the file since and the rank would drop it | Mended: such a `stat` waits for the commit |
| A living job's write was refused, and sent again on top of a rerun's. That erased the rank's note of the rerun, so a killed job's later write from the same client landed on it too. The second fix caused this, in about 3 seeds of 1,000 | Mended: bytes that a late write has replaced go beneath whatever it does |
| An eviction took two versions back, the rank gave one out again, and a late write took it for one that it had seen | Mended |
| A client's own truncation replaced the rank's note of another's, and its late write then landed on that (seeds 13,031 and 14,784) | Mended, and again more widely [below](#one-seed-in-4000) |
| After an eviction, a new write shared a commit with blocks of the dead session, and failed with them, which was reported. A read that lay over such blocks got EIO (seeds 13,210, 15,958 and 16,520) | Mended: such blocks are lost first, by themselves |
| A job and then its rerun, on two clients, were both killed before either had committed, and the first ended on top | Allowed, and listed as a gap in `docs/promises.md` |

Of seeds 10,000 to 17,999, run after the fixes above, seven failed: five by the two defects that were open then, and two by the last row.

The last is the one rule that was loosened after a failure. Both jobs had seen the same version of the file, so the rank has nothing to order them by. A clock would do it, but no promise rests on wall clocks. So would
a round trip at each `open` for writing, which would slow every job for the sake of one that is killed twice. The judge allows it only if the later write was never flushed.
Seed 14,440 showed the same thing with a living job's write in between, which the second killed job had overwritten on its own client. To the rank that looks exactly like the fourth row,
where the other order is right, so it is allowed too. [Entry 36](36-tests-that-were-changed.md) lists both changes.

## One seed in 4,000
Longer runs of `6056d89` failed at about that rate. Eighteen seeds had five causes, and one of those was in the judge.

| What happened | Outcome |
|---|---|
| A client's commit landed, but its answer was held up. Another client read those bytes and replaced them. A read on the first client then laid its backlog, with that commit still in it, over the newer bytes (seed 1,056,066). No job was killed | Mended. A backlog may be laid only over the version that its commit knew, or the next. After that a read or a `stat` waits for the commit, as a `stat` already did for appends |
| A rerun wrote, a living job on the killed one's client truncated the file, and the late write came last. The truncation had deleted the chunk with its note of the rerun, and a client never overtook itself (seed 1,012,770) | Mended. The earlier fix had kept only other clients' *cuts*. Now a truncation or a hole stands for all that it wiped out, and hides its own client's late write too, unless it came straight after the version which that write saw. The earlier fix is gone |
| A rerun punched a hole beyond the end of the file. Nothing was there, so the rank recorded nothing, and the late write landed in the hole (seed 1,062,956) | Mended: the whole of a hole is recorded, in the last chunk or as a cut |
| A job was killed during an `fallocate` that only lengthened the file. That destroys nothing, so it named no version, and it landed after the rerun's truncation (seed 1,019,275) | Mended: every change of bytes or length names its version |
| A living job wrote, and had not flushed. A job on the same client then wrote further on, and was killed, and its rerun truncated the file. The living write landed on top, and the killed one beneath (seed 1,051,080, and eight more) | The judge was wrong |

The second fix is safe because a truncation that is answered before a write is part of what that write has seen. One that is not answered yet runs beside the write, so either order is right.
One whose caller was killed before the write must lie beneath it, but it names its version, so it lands straight after that or not at all.
The read's fix changed the course of seed 1,012,770, which then passed with its defect still there. Its trace had shown another cause, so unit tests stand in for it. Seed 1,019,275 went the same way, and a script stands in for that.

In the last row the judge allowed the living job's *bytes*, since its write raced with the truncation, and forbade the *length* that holds them. It had counted the killed job's write as a new value for every
position before it, though a write only ever makes a file longer. The system could satisfy that by making all earlier writes on that client late too. That is the first defect in the table above, where a living job flushes
and an older job's bytes stay on top. So the judge was corrected, for lengths and killed jobs only.

The allowance for two killed jobs was wider than its description, and is now narrower. It had excused any later write that was never flushed, even if its job lived, or if others had seen it before the kill.

## Planted breaches
Each takes one safeguard out, and has a test in `breaches.rs` that demands the right verdict.

| Breach | The defect that it puts back | First seed that fails |
|---|---|---|
| `ReservationsFail` | A writer that finds no block id fails, and does not wait. This lost thousands of open outputs | 0 |
| `ErrorOnce` | A loss is reported once, so a child's `close` can take it | 13 |
| `LateOnTop` | A killed job's write lands on its rerun's | 0 |

`rankfs chaos` noticed `LateOnTop` on real mounts too, three times among 127 killed jobs. It noticed `ErrorOnce` with five mounts and only forking jobs, after missing it in a run of mixed jobs. It did not notice `ReservationsFail`, in one run with 29,382 outputs. The real client commits early when ids
grow scarce, and in that run it never reached the bound. That is the case for tiny bounds in one sentence: the simulator reaches this one hundreds of times in a seed.

A seed costs about a tenth of a second of one core. `rankfs-sim run 100000 --jobs contents` fails if a seed does, or if one of the marked bounds was never reached.
