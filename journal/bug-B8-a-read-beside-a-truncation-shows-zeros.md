# B8. A read beside a truncation shows zeros

State: closed: the rest is no wrong answer

**How it showed.** A file with no holes was written and cut back again and again. Readers on both mounts got zeros.

**Cause.** The kernel pads a short read, and keeps its larger size if anything has touched the inode meanwhile.

**Mend.** That of [B6](bug-B6-a-growing-log-reads-as-zeros.md): `read` goes round the cache. Before a short answer into the cache, the mount has the helper give the kernel the smaller size, and waits up to 2 s to see that taken
(`shrink_to` in `mount/src/kernel/sizes.rs`). Reads by `io_submit` had zeros in 7 of 5,173 before that, and in none of 4,966 after. On an overloaded machine that case still fails in about half of its runs, with up to 38 of 18,931.

**What is left.** As there: a read through the cache that is held up while the file grows again. `sendfile` also copies from its pages later, and a truncation may have put zeros into the last. And only the helper can lower the kernel's size, so a read gets zeros if that is held up for over 2 s.

**Test.** The cases of B8. `sendfile_beside_a_truncation_shows_zeros` is expected to fail. It had come to pass, because its copiers opened the file anew each time and made only a few hundred copies. They now keep it open, and
two are on the writer's mount. 38 of 121,919 copies then had zeros, and none of 90,457 on a local disk. That is a race, which a run can miss. `sendfile_after_a_truncation_shows_zeros_if_the_helper_is_late` holds the helper up instead, and is expected to fail too.

**Cost.** That of B6, and some trips to the helper for a short read into the cache once the file has shrunk. Not measured.

**With the lease on pages.** Under the rules of [172](172-a-lease-on-pages.md) a short read waits until the kernel has the smaller size, for a late helper too. Both open cases pass: 0 of 94,502 copies by `sendfile` had zeros. What is left is B6's race in the kernel, a helper that is held up for 30 s, and a holder of the file's lock that waits a second for the very page.

Since [200](200-a-truncation-locks-the-file-on-every-node.md), the last two need a node that has missed the recall.

`a_read_beside_a_fault_and_two_truncations_shows_no_zeros` stages what is left, and is expected to fail. The reader must wake before the size is lowered, so some runs pass.

**Closed** in [479](479-checking-the-proofs-about-pages.md), with the evidence.
