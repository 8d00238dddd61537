# B381. A read-only mount shows zeros beside truncations

State: mended

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). In the test of [B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md), 73 of 2,209 reads on a read-only mount had zeros, with no wait. So had 8 of 2,331 on a mount in a process namespace of its own.

**Cause.** A read-only mount cannot be touched, and a caller that the mount cannot see waits only briefly for a touch. A look-up then lowers the size, as in [B383](bug-B383-a-seek-leaves-zeros-in-the-pages.md).

**Mend.** From Linux 6.6 on, their `O_RDONLY` openings go round the cache, as they did before the lease. The mend of B383 came later, and might make that needless for read-only mounts. That was not tried.

**Cost.** Their plain reads do not share the page cache, outside sealed trees.

**What is left.** Openings from before a mount was made read-only, until a touch has shown that, and `O_RDWR` openings of unseen callers. By reading, a detached mount too.

**Test.** Its case in `cases/mappings/cached_reads.py` had 0 of 75,286 with the mend.

**Since [200](200-a-truncation-locks-the-file-on-every-node.md)** the rank waits for a touch whoever the caller is. What is left is a cached opening that the helper cannot touch, or whose reader cannot be given its grace. The first has only the look-up, since `fuse_do_setattr` needs a writable mount. Unseen callers read through the cache in `44879182` too.

**Read-only mounts use the cache again** ([201](201-what-a-stream-costs-a-mount.md)). No write can hold a page there, so a larger size now waits for the look-up's cut for as long as for a late helper. None of 52,000 such reads had zeros, 18,000 of them beside seeks.

`a_read_only_mount_shows_no_zeros_while_its_helper_is_stopped` is expected to fail. It takes a minute, and is run by hand.

**A late helper is waited for.** The fill gave up on it after 30 s, and answered with zeros. That errand needs no lock which a reader has, so the fill now waits. Its case fails on `bec01b4e`, and passes after the 100 s for which it stops the helper. A mount that is detached has no helper to wait for, and has B380's rest.
