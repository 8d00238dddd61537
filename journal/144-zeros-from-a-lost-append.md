# Zeros in a log: an append that was lost, and not the race that we knew

Twice `rankfs chaos` saw a reader get zeros at the end of a growing log. Both times we put it down to the kernel's race of [entry 105](105-reviewing-contents.md), because the
zeros ended where a page ends. For seed 12641, whose history was kept, that guess was wrong. The history of seed 39 was lost, so its cause is unknown.

## What the history showed
The log had 1,536 bytes, and the data pool was full. A job on the reader's own mount appended 5,440 bytes, and the kernel took the new size. The read made the mount
commit that append, which the store refused, and the job was told so. The mount then rightly answered the read with 1,536 bytes. But the kernel takes a short read for
the end of the file only if no write overlaps it, and a second job was appending. So it kept the larger size, and filled the page with zeros.

My own first guess was a reader that is descheduled between its page and the size. Appenders and readers on one mount, some pinned beside a busy loop, gave no zeros in
about 59,000 reads. The cause showed only when I looked at what became of the append. With a full store, a lost append and a second appender, 200 of 200 logs showed zeros.
A test that uses one log for all rounds passes without the mend: after its first loss the mount is unsure of the size, and reads it round the cache.

## Options
| Option | |
|---|---|
| **Whoever opens a file that this mount has open for appending goes round the page cache** | Built. It is the rule that files already had while they are being made, with a count in place of a flag. 0 of 200 |
| Fail a short read with EIO while the kernel may have a lost write's size | Not built. It would also cover earlier openings, but the mount cannot tell when the kernel has given that size up |
| Make the kernel take the true size before the read is answered | Not built. The renewal would wait for the page that the read holds |

Such readers lose the cache, and the kernel's read-ahead, for that opening. I did not measure what that costs.

## What is left
An opening from before the appender's, such as a `tail -f` that was started first, can still read those zeros, and so can any opening before Linux 6.6. The file itself is sound.
`docs/compatibility.md` says so. **This is a known wrong answer, and the second option is the place to start.**
