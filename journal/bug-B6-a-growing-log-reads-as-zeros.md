# B6. Reads that follow a growing log show zeros

State: a limit of FUSE

**How it showed.** With no fault, over 1% of such reads had zeros, and with `O_DIRECT` too.

**Cause.** The kernel fills the last page up with zeros, and takes a new size before it drops that page.

**Mend.** From Linux 6.6 on, every opening of an unsealed file goes round the page cache, unless it is to be run. That replaces the rules for makers, appenders and shared
logs. Older kernels could not map such an opening, and keep the cache. It brought [B21](bug-B21-a-read-into-a-mapping-is-lost.md) and
[B22](bug-B22-asynchronous-followers-stop.md) with it.

Mappings, `splice`, `sendfile` and `copy_file_range` use the cache whatever the mount says, as do the openings that B21 sends through it. For those the mount orders things (`mount/src/kernel/sizes.rs`). Before an answer with a larger size it
drops the padded page. That makes the kernel discard the answer, so the helper then looks the file up, and is told no size beyond any newer padding.

| Followers of a log, for 10 s | Wrong before | After |
|---|---|---|
| Through a mapping, as far as `fstat` says | 526 of 2,899 | 0 of 2,800 |
| By `io_submit`, through the cache | 4 of 1,872 | 0 of 2,640 |

**What is left.** A read through the cache that is held up at one spot. `filemap_read` and `filemap_splice_read` first take their pages and then look at the size, so a page that was dropped in between is still read, up to the new size. The mount hears
of neither step. Filling the page in place does not help, since `fuse_notify_store` raises the size before it copies. So no whole mend is possible for what goes through the cache, which before Linux 6.6 is every read. A truncation that lengthens the file
first gives the kernel the size that others have given it ([B70](bug-B70-lengthening-zeroes-anothers-bytes.md)). It misses what they add while it is on its way.

**Test.** The cases of B6. `sendfile_beside_a_lengthening_shows_zeros` had from 650 to 900 zeros in 1,000 bytes without the rule for truncations, and none with it. `sendfile_shows_zeros_for_what_was_added_during_a_lengthening` is expected to fail. The read that is held up has a case under B8.

**Cost.** Reading again is served by the mount, not the kernel, and each `mmap` drops the pages of its file. Medians of three runs, before and after, on the local store and a machine that was overloaded three times:
32 MiB again in 47 and 64 ms, 512 MiB again in 0.64 and 3.0 s, 2,000 random reads of 4 KiB in 48 and 224 ms within 32 MiB, and in 34 and 877 ms within 512 MiB.
The ordering adds a trip to the helper to the first look at a file with cached pages after another client has resized it. Not measured. A truncation that lengthens such a file waits a second if its last page is dirty.

**Tried and failed.** Keeping the cache for everything, and only dropping its pages before any answer with another size. The notice that drops a page also makes the kernel discard the
attributes that it has asked for, so followers saw the log grow only 2 to 13 times in a run. And B8 stayed, in 21 of 6,686 reads: the kernel ignores a short read if
anything else has touched the inode meanwhile, and then only an error is not zeros.

**Review.** Someone who did not write it ran fsx, `git clone`, `repack` and `fsck`, rsync, tar, and two linkers whose programs were run at once on the other mount. All were
right. They narrowed the mend for B21's sake.

**Review of the later mend.** The two cases of a lengthening truncation fail without its rule and pass with it. Together with the mend of B77, at `8f45713`, that rule made one node's own lengthenings wait a second each.

**With the lease on pages.** Reads go through the cache again, under the rules of [172](172-a-lease-on-pages.md). The mount now sweeps a padded page before it raises the size, with new reads held back. What is left is inside the kernel: `filemap_read` takes its page and then the size, under no lock.

For `read`, a grace period now covers that ([200](200-a-truncation-locks-the-file-on-every-node.md)). `sendfile` and `splice` keep it.

CI now runs `followers_of_a_log_read_zeros`. With the planted breach `CachedReads`, 341 of its 3,179 reads had zeros, and none of 2,955 without.

**Its case does not fail by chance.** It was thought to, on a node that stalls. But growth waits for the sweep with no timer. Six runs of 40 s at a load of 100 had no zero and no error in 25,014 reads. In four of them either mount or a follower was stopped again and again, for up to 2.2 s.

`followers_by_splice_get_no_zeros` is expected to fail, and is run by hand. **It has never been seen to:** what is left is known only from the kernel's source.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
