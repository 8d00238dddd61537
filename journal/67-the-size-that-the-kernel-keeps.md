# The size that the kernel keeps

**Problem.** [Entry 46](46-known-bugs-at-the-client.md) left a read that could miss another client's append, and I took it for a
corner of a corner. A test aimed at it did find it, about once in 400 reads. But the same test, with a thread that merely *wrote* the
file on the reader's mount, got a wrong length in most reads. No test of ours had read a file while two mounts changed it.

A cached read ends at the kernel's own size. The kernel asks for the size first, but drops the answer if the inode's
attributes changed in any way while it was asking, and then reads on regardless. A write, an unlink and our own invalidations
all count, and bring no size of their own. After a truncation elsewhere, the reader gets zeros instead.
Under record locks, a read-modify-write would put those wrong bytes back in the file.

## What we had caused
A `stat` just after an unlink was hidden from the kernel by an invalidation. Now it waits until the unlinking thread has run, if `/proc` can show that.
Two threads that took shared locks each dropped the file's pages; now they take turns, and the second finds nothing to do.

## What the kernel causes
| Option | |
|---|---|
| Hold back writes while a reader asks | Not built. We cannot see the question begin, and a write that extends the file spoils it before we hear of that write |
| Store the last byte, the only notice that moves the size | Not built. It cannot shrink a file, and could overwrite a byte that a local write or mapping has just put in that page |
| Bypass the page cache in openings that write, or that are made beside a writer | Built (`a69c56a`) |
| **Have a child process seek to the file's end** | `9a9ef92`. That call holds the inode's lock while it asks, so no write or unlink can overlap it |

One mount grows and shrinks a file, and after each change a thread on the other opens or locks it and reads. Wrong lengths in 8 s, on RADOS:

| Reader, beside a local writer | ceph-fuse | Before | Bypass | Seeker |
|---|---|---|---|---|
| Opens the file | 45 of 521 | 310 of 457 | 0 of 335 | 0 of 263 |
| Locks an older descriptor, open for writing | 216 of 479 | 134 of 322 | 0 of 311 | 0 of 298 |
| Locks an older one, open only for reading | 295 of 578 | 162 of 313 | **142 of 278** | 0 of 262 |

What each costs, three runs in turn, on a machine with a load of 35:

| | Bypass | Seeker |
|---|---|---|
| Reading 4 KiB again, at random in 512 MiB that is open for writing | **1,741, 1,701, 1,718 µs** | 1.8, 2.2, 2.4 µs |
| Lock, append and unlock, on one mount | 6.5, 5.6, 6.8 ms | 6.6, 6.3, 6.7 ms |
| The same on two mounts in turn | 6.4, 5.9, 6.7 ms | **11.7, 11.8, 12.6 ms** |

**Choice: the seeker.** Bypassing is far simpler, but it leaves a wrong answer, needs Linux 6.6 for shared mappings, and would ruin a large database on
one node. The seeker runs only at a lock or an `open` for reading, and only if another client has changed the size since the kernel surely had it.
Such an `open` takes 2.5 ms where another takes 0.05 (medians of 200, twice, at `2f754e5`). It is a process and not a thread, since a mount that is killed while it waits for its own answer could never be reaped.

**Two wrong guesses.** I first trusted a look-up to have given the kernel the size whenever nobody was writing. But another thread's lock can drop that answer
too: 8 of 2,900 seeks were wrong. Now only an inode's first answer, a truncation and a seeker count as sure.
Then 15 mixes of readers, writers, unlinks and stats, side by side for a minute, made 87,847 reads and none was wrong.

I still trusted the seeker's own answer, and [the outside check](68-the-check-of-the-final-code.md) caught that in one run of 39. If the file changes *while* a seeker runs,
a `stat` can be told the old size and the seeker the new. The kernel keeps whichever thread wakes first and drops the other. So a seek now proves a size only if every answer since
it was started agreed. (Counting from its look-up left a gap, which a review saw.) An `open` also used to skip the seeker if this mount had never written the file; the same race could defeat that, and it is gone.
Plain load would not show the bug again, in 65,000 reads. Delaying the mount's requests and replies at random by up to 6 ms did: 19 of 421,000 reads were wrong
before the change, and none of 383,000 after it, nor of 97,000 at `2f754e5`. That rig is not in the suite, whose tests cover the bookkeeping and the common races.
One stages that gap: a `mkdir` that waits for its rank holds the seeker back before its look-up, while a `stat` is told another size. The next lock must then seek again, and does not if the count begins at the look-up.

The size that a seek should prove was read twice, and a write could come between. That gave no wrong answer, since it is only a guess which each of the seeker's answers must confirm.
A wrong guess costs one more seek. It is now read once.

**Its limits.** The seeker finds the mount by its path, so it fails, with a warning in the log, once that is moved, covered or lazily unmounted. Its look-up waits behind
any change that this mount is making in its own top directory. A seek with no `open` or lock before it can still get a size that an overlapping, older answer left. And the kernel takes the size in a `link`'s
answer unasked, so a file that is resized and resized back during that one call could show the size between; we have not seen it.

## A size that lacked another client's append
[The guide's job](57-the-guide-and-the-big-directory.md) showed a second wrong size, our own. While a mount had appends buffered, it showed the end that it had seen plus those,
even after another client had appended and closed. Committing at every `stat` would cost each logger that checks its file a write to the store for each line.
So a `stat` or `open` commits only when the end has moved.

**Later.** The seeker turned out to be an open door, and [entry 96](96-workarounds-that-watch-nobody.md) replaced it.
