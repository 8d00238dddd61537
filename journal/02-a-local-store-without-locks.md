# The local store commits by renaming

**Problem.** The starting design says "fsync and file locks". That fails the very test that the store exists
for: a holder stopped in mid-append keeps its lock, and its successor's seal waits for ever. Breaking the lock
after a timeout is no cure, because the holder then wakes and finishes its write over the successor's. So a
process stopped between *any* two system calls must neither block another nor damage what another wrote.

**Options** (1 to 3 were rejected on paper, each for a counter-example, and not built).
1. *Write, then look for a seal file.* One sync per append. But the stale write lands before the look, at the
   offset where the successor may have written since. And two writers of one epoch (a retry after an unknown
   outcome, or two monitors) both win.
2. *A log of commands,* written with `O_APPEND` and folded by every reader. One sync, and the kernel orders the
   racers. But a killed writer leaves a torn frame that must be skipped, and then a frame damaged later is
   skipped too, silently. And the rank map's log would grow for ever: it cannot be compacted without a lock.
3. *A file per append,* made with `link`. Sound, but 4 KiB and an inode for every 100-byte commit.
4. **The guard is a file's name,** `head.EPOCH.POSITION…`, and a change renames it. `rename` fails if the old
   name is gone, so it is a compare-and-swap, and the guard never repeats. The bytes go first, to a file that
   only their writer ever writes, so a stale writer can spoil only bytes that nobody will read.

**Choice: 4.** Its price is a second sync, of the directory. One append at a time on ext4, on a quiet machine
(`examples/append_latency.rs`): median 0.36 ms for 100 bytes and 0.83 ms for 100 kB, against 2.7 and 2.9 ms on
RADOS. With that margin, saving the sync was not worth either counter-example.

Three things that the first sketch lacked:
- **Readers sync too.** A writer can be stopped between its rename and its sync. A successor that read that
  append would call it safe, and a loss of power would then take it back. So whoever sees a head syncs it.
- **A directory per object is too much for blocks.** An object is one plain file until its first change. With a
  million blocks in 256 directories, 32 writers went from 4,300 to 3,500 creates/s on a busy disk, a random
  read stayed near 0.1 ms, and a listing took 0.6 s. Larger stores were not tried.
- **That laziness lets a stale process rebuild the directory after a delete.** So every operation ends by checking
  that the object's own file is still there.

**How we know.** `tests/stores/processes.rs` stops, kills and resumes real writers around a seal. For power
loss, `tests/stores/local.rs` copies a loop device's file while the writer is stopped, and mounts the copy
(as root: `cargo test -p rankfs-store -- --ignored`).

**A wrong guess.** We expected that test to notice any missing sync. It noticed the data's, but passed with the
directory's taken out: a stopped writer is nearly always inside its *next* sync, which on ext4 commits the
earlier rename as well. A second test now cuts the power straight after each kind of write, and does fail
without that sync. Neither shows a sync that only another file system would need.
