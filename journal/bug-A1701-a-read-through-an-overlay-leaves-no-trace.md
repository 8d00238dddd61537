# A1701. A purge takes a file that was just read through an overlay

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** A job read an old file of a container's layer. `find --unused-for 30d --delete` removed it seconds later.

**Cause.** An overlay opens its layers' files with `O_NOATIME`, and counts on the kernel to move the time. On FUSE that does nothing.

**Mend.** That flag is ignored if an overlay may have added it (`mount/src/ops/atimes.rs`).

**Cost.** A program's own `O_NOATIME` is ignored too under an overlay, and on a mount that cannot tell whether one lies on it.

**Test.** The case `a_read_through_an_overlay_moves_the_time_of_access`, which fails without the mend.
