# Reviewing contents: the defects were between the kernel and the machine

The code for contents had passed its authors' tests and the simulator. I wrote none of it. I read it for the unusual order or timing that breaks it, and tried that through two mounts
on Linux 7.3, with the local store, on a machine with a load of over 100. Five of the seven findings are in the mount, which the simulator does not run. Three of those came with one decision of
[entry 74](74-contents-as-a-state-machine.md), to send appends round the page cache: the kernel does several things for a cached write that it does not do for a direct one.

## What was found
`ce12b3c` and `d08b0f3` have the changes. Each regression test was seen to fail without its fix.

| Kind | Finding | Remedy |
|---|---|---|
| Lost data | A write with `O_APPEND` and `O_SYNC` or `O_DSYNC` returned with nothing committed, and was lost with its mount. The kernel syncs only after a cached write | The mount syncs |
| Lost data | After an `O_TRUNC` beside a running appender, its appends overwrote other mounts' lines, in 152 of 173 rounds | See below. 0 of 281 |
| Lost data | A killed job's mapped pages landed on top of its rerun's synced result, in 3 of 3 runs | See below |
| Wrong answer | Those who follow a log that another client extends read zeros | Mended only in part. See below |
| Wrong answer | Up to Linux 6.5, a direct write leaves the cached last page as it was, so `tail -f` beside `>>` would show zeros for every new line in that page | The mount drops the page, if there has been a read since the last append. **This is from reading the kernel's source.** No such kernel was at hand, and it has no test |
| Lost data, for a client that misbehaves | A block id could be released, or given to a second file, while a transaction was committing it on another rank. The file then named a deleted block | The coordinator checks at the decision that the ids are still reserved |
| A bound that did not hold | Unlocking the middle of a range adds a lock, and was never refused. So a directory could get more locks than the one task that moves it can carry | Such an unlock fails with ENOLCK at the bound, which now has a test |

## An append that was taken for an overwrite
FUSE does not show `RWF_NOAPPEND`, so the mount infers it from an offset below the size that the kernel surely has. It took that size to be zero when it answered an `open` with `O_TRUNC`. But the kernel empties the file
later, just before that `open` returns. An append in between left the mount sure of a size that was too large, and every later append below it went to the kernel's offset. Now no size but zero is sure
until a call on the new opening shows that its `open` has returned. Simply forgetting the size would have cost a renewal at the first read of every file that was overwritten with `>`.

## Mapped pages of a killed job
The documents said that such a job cannot exit while its rank is down. In fact the write-back carries the number of the dying thread, so the mount let it go, and finished the write as a living one.

| Option | |
|---|---|
| Let the job go, and make the write a late one | Not built. A write that has not yet learnt the file's version has none to be late at, and with too old a one it would go beneath changes that came before it. The pages may also be a living process's |
| **Do not let the job go** | Built, and it is less code. The job waits anyway if the kernel's own thread began the write-back |

So a job with dirty mapped pages is not gone within a second of its kill. A kernel that does not wait for write-back at `munmap` lets it go all the same if it had closed the file, and the mount cannot see that.

## Zeros at the end of a log
The kernel fills up a file's last page with zeros. When any answer gives it a larger size, it takes the size first and drops the page afterwards, and a reader copies up to whatever the size is then.
So it takes two processes on the reader's node. One follower read no zeros in 1,974 reads, and three read them in 52 of 4,709.

| Option | |
|---|---|
| Drop the page before telling the size | Not built. That notice makes the kernel drop the answer too, and a reader may already hold the page |
| Read again, if the kernel was told a larger size while a short read was on its way | Built. It takes the store's latency out of the race. 17 of 9,679 reads still had zeros, though on a faster store than above, so I have no figure for what it gains, and no test |
| Read every file that grows round the page cache | Not built. Any output that a driver has polled would lose the cache ([entry 67](67-the-size-that-the-kernel-keeps.md)) |
| Do so for a file that this mount has appended to while it was unsure of its size | Built, for read-only openings. One reader beside two appenders went from 7 of 2,499 reads to 0 of 993. It needs Linux 6.6, before which such an opening cannot be mapped |

**What is left** is a node that only follows the log, an opening from before the mount's first such append, and older kernels. Stock FUSE has no sound remedy for those, and `docs/compatibility.md` says what to do.
With `O_DIRECT`, three followers read no zeros in 8,247 reads.

## What held
- Six files, each changed from two mounts in turn under `flock`, against a model: writes at both ends of chunks, appends, `O_DIRECT`, mappings, holes, truncations and renames between ranks. 4,300 steps.
- A file of 750 TiB with 6,000 pieces across the ends of chunks, 300 holes of 2 TiB, and truncation to 5 bytes and back to the limit. It took 2.3 s in all.
- 24 appenders on two mounts while the file's directory was moved 12 times, and 8 writers of interleaved ranges of 700 bytes.
- Four SQLite writers on two mounts, in three journal modes. That was only 40 transactions.
- Files that were renamed, moved and unlinked by another client while they were written. They read back whole, and no block was left afterwards.
- A full data pool. Each writer got ENOSPC from `write` and `close`, and writing worked again after a truncation.

## Left alone
- I tried nothing on RADOS, and nothing with several users.
- From reading: an exclusive lock can fail with ENOLCK if over 1,024 shared ranges, with different starts, all end just before it and cross the same power of two.
- From reading: when one process of a job is killed in a slow `close`, the writes of others that share its descriptor become late too.
- An `flock` still ends a moment after `close`.
