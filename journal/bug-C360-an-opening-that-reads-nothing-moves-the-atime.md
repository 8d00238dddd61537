# C360. An opening that reads nothing moves the time of access

State: mended, but for a limit

**How it shows.** After `rsync -aU` into a mount, the copies had the present as their time of access: that rsync sets the times, and then opens the file for `fchmod`. `tar --atime-preserve` moved the time of a file with two names. A local disk and `44879182` keep both. The time is only ever too new, so a purge takes too little.

**Found by.** A review, on real processes.

**Cause.** Reads from the kernel's pages never reach a mount, so the `open` counts as the read ([journal 192](192-times-of-access.md)).

**Mend.** The mount arranges to see the first read (`mount/src/ops/atimes.rs`). If the kernel has no pages of the file, that read is a request, or for an empty file a request for the size.
If it has some and the time is due to move, the `open` drops them first. That is the case of rsync's copy, and of a file whose time `tar` has just restored.

**What is left.** The pages stay, and the `open` counts, if the file is in use on that node: another opening reads it, or a read there has counted within a day, and the time has not been set back since.
No mend can keep both promises here, that no read is missed and that reading again fetches nothing. With the pages in place, `fuse_cache_read_iter` sends no request for a read within the size, nor does a fault in a mapping, and the kernel keeps no time of its own for FUSE (`S_NOATIME`).

| Other mend, on paper | Why not |
|---|---|
| Drop the pages whenever the time is due | Each `link` moves the ctime and so makes it due. A reference genome that every job links would be fetched for every job |
| Send that one opening round the cache | It fetches as much, and an `mmap` of it drops the pages too |
| Watch the file with inotify | A mapping makes no event, so a purge could take a file that is in use |

**Test.** The three cases of C360, which all fail without the mend. `an_opening_beside_a_reader_moves_no_atime_unless_it_reads` shows what is left, and is expected to fail.

**Cost.** A file is fetched again if it was written through the cache and is then opened to read, or if no node has read it for a day. The `open` of a file with pages asks for its times if they are not cached. Neither was timed.

**Review.** A non-author compared 13 ways of using a file, in five states of the cache, with a local disk. One difference was new: a file that was written and read back through one opening never counted, however long it stayed open, so a purge could have taken it. Each hour for which a file is open for reading now counts. That hour has no test.

**Second mend.** That hour was itself wrong both ways: a shorter opening's read was missed, and a longer one counted with no read. It is gone. Until its first read, the whole pages that an opening writes through the cache are dropped before the write is answered, so that read is a request. The opening that makes a file is now watched too.
It costs a notice for each such write of a whole page or more. In `reading_back_cached_writes_moves_the_atime`, no read counted before.
