# Checking file contents from outside

**Problem.** A job with 8,000 open outputs got about 600 corrupt files on a healthy cluster, and `rankfs chaos` had passed 44 runs on the same code.
Its files held one number each, and were closed straight after they were written ([entry 82](82-how-the-defects-in-contents-were-missed.md)). It needed
loads like those of real programs, and a way to say whether a read of a large file, which several clients were changing, was right.

## How a read is judged
1. **Compare with the expected bytes,** as the scripts that found the defects do. This is exact for a file with one writer and no fault. It has no answer for a write
   that raced with another, or whose client was killed, and those are the cases that chaos exists for.
2. **Search for one order of all calls,** as the check of names does ([entry 24](24-checking-from-outside.md)). Close-to-open consistency promises no such order: a
   write takes effect at some time between the call and a later `close`, perhaps in parts. Each of thousands of buffered writes would be an open call, and the search
   is exponential in those. I did not build it.
3. **Make the bytes say where they came from, and judge each read by itself.** Every word of eight bytes holds a stamp of its write and its place in that write. A reader
   records only runs, such as "the next 4 MiB are write 7 from its start", so a read of 256 MiB is a few kilobytes of history. The check then asks of each run whether
   something that was promised to this reader has replaced it.

I chose the third. It needs no search, and a breach comes with the two or three calls that show it. It misses one kind of fault: two readers who disagree for ever about the
order of two writes that raced. Offsets are also multiples of eight. The simulator's check is exact to the byte ([entry 81](81-contents-in-the-simulator.md)).

## Jobs are processes
A child that closes its copy of a descriptor makes the kernel flush the file. If the jobs were threads of one process, each child of any job would flush the files of all the others, and
no buffer would ever fill. So on a mount each job is a process, which also lets the scheduler kill one. A job hands its outputs, and a killed job its
files, to any other client through a folder on the local disk, as a batch scheduler would. The reader therefore starts within some tens of milliseconds of the writer's end.

An eviction by silence takes 53 s of a run. The new fault `evict-by-hand` uses `rankfs client evict` on a client that is running, so that writes are under way when it strikes.

## What it says of the old code
Both runs used the code for contents of `6c1af07`, with two mounts and two clients of the C library, on the local store, on a machine that was busy with other work.

| Run | Written and read | Verdicts |
|---|---|---|
| 20 s, no fault (seed 1) | 112,276 writes of 2,239 MiB; 35,766 reads | `NoErrors` 195, `Appends` 131, `WritesKept` 2 |
| 60 s, 28 faults (seed 2) | 150,136 writes of 3,711 MiB; 47,919 reads | `Appends` 69, `NoErrors` 38, `WritesKept` 11, `KilledJobs` 1, `Locks` 1 |

The report shows the first three breaches of each promise, and those matched known defects. The errors were closes of a job's later outputs, from about the 4,300th; a session may hold 4,096 block ids.
Readers of a log got a record twice, or part of one. Readers got zeros after a mapping's writer had unmapped it. An output was zeros although its `close` had succeeded. A killed job's
write lay on top of its rerun's, which had been synced. And two jobs held one `flock`, just after another thread on one's mount had closed the same file.

## What it says of the new code
Nine runs of 25 to 90 s with the machine for contents kept every promise about contents, through 202 faults and 28 evictions. Two were on RADOS. Only the last two had the later fixes, and
the simulator found defects that none of them met ([entry 81](81-contents-in-the-simulator.md)).

The machine had four to six runnable processes for each core. In six of the seven runs with bystanders some call took over 250 ms, and the longest took 1.7 s. Such a machine can neither show that promise nor
refute it, so `--starved` reports the verdict and does not fail on it. It needs a quiet one.
