# Hearing of `syncfs` through a loop device

## The problem
Before Linux 6.18 the kernel tells no FUSE mount of `syncfs` or `sync`. To keep those calls true ([A17](bug-A17-syncfs-saves-nothing.md)), a mount there made every change safe before it returned.
That is nearly every site, and it had never been run on such a kernel. On 6.1, `seq 1000000 > f` took 32, 35 and 54 s, against 2.1, 2.2 and 4.6 with `-o async` (emulated, at a load of 60).

## The design
Root's mounts are of the type `fuseblk`, on a loop device. Both calls write that device's dirty pages and wait for them, on every kernel. So the device's one page is kept dirty, the file behind it is served by the mount
itself, and its write is answered once all is safe (`mount/src/attach/tripwire.rs`).

| Choice | Why |
|---|---|
| The page is always dirty, not only while something is unsafe | No change pays for it, and there is no moment between a reply and the dirtying. Stores through a mapping, of which the mount hears nothing, are covered too. The price is a sync of the mount whenever the kernel writes the page by itself, about twice a minute |
| It is dirtied again before the wait | A call that arrives during the wait would else wait only for a write that does not cover its changes |
| A second FUSE file system, mounted nowhere | A file of the mount itself would keep it busy for ever. `nbd` and `ublk` need modules, and a `memfd` cannot hold a write |
| Only before 6.18 | `FUSE_SYNCFS` can be killed, and gives the true error |

## What went wrong
- The first mount failed with ENOSPC. The loop device takes the size that the kernel has, and nothing had asked for it yet.
- By reading: the last close of a block device writes its page. A killed process that closed the device before its connection would wait for itself for ever. Descriptors end from the highest down, so the device is given a lower one than the connection.

## Limits
The three calls cannot be killed while they wait, unless the mount's process is. A killed mount leaves three lines about a lost write of its loop device in the kernel's log.
A mount without a loop device still waits at each change.

## Tests
`cases/contents/syncs.py` passes on 6.1, 6.12 and 7.3, but for A323. Its first case was wrong at first: it stopped every daemon and then wrote, and a write asks its rank once the cache lease has lapsed, so it failed on a slow guest.
It now stalls the journal for the write. It has limits of time, so CI does not run it on 6.1, and it was not run there on `44879182`.

On 6.1, emulated and at a load of 45 to 80, three runs each: `seq 1000000 > f` took 2.3, 3.6 and 2.7 s by default, and 2.9, 9.0 and 1.2 with `-o async`. `tar -x` of 179 names took 30, 31 and 25 s, against 24, 26 and 11.
Both mounts now run the same code, so the gaps should be noise, but a ratio of 1.2 was not shown.

## Review
A non-author tried it for half an hour, under emulation. On 6.12 four jobs wrote or stored through mappings and called `syncfs` or `sync` side by side for 45 s, and then the mount was killed: all that a call had confirmed was there.
With the kernel's own write every 0.3 s, a cached file kept its pages, and two nodes' stores into one page were all kept, though only 17 rounds of them ran.

Three things did not hold. An error reaches only one of several callers, on a full store ([A322](bug-A322-syncfs-succeeds-on-a-full-store.md)) and on a stopped or dead mount ([A323](bug-A323-syncfs-succeeds-on-a-stopped-mount.md), since mended). And a kill during the unmount hung the machine's `sync` ([A324](bug-A324-a-killed-unmount-hangs-every-sync.md)).

A guest needs about three processors for each cluster on a loaded machine. With two, the idle daemons' urgent threads starved the case.
