# H1412. In an overlay, a user's write keeps a file set-uid root

State: mended

**Found by.** A model that tested the release, with `user/write-in-an-overlay-keeps-set-uid.py`.

**How it showed.** A member of its group overwrote root's file of mode 6775, and the mode stayed. So it did for root without `CAP_FSETID`, with no overlay.

**Cause.** The rank clears those bits, and spares root. An overlay writes as its mounter.

**Mend.** If the file has such a bit, the mount looks at the thread's own capabilities, and clears the bits first unless it is seen to have `CAP_FSETID` (`mount/src/ops/set_id.rs`). It does so at the empty `setattr` that comes before the write, since the overlay runs programs by its copy of that answer.

**Test.** The cases `a_users_write_in_an_overlay_clears_set_id_bits` and `a_write_by_root_without_its_capability_clears_set_id_bits`, which fail without the mend.

**Cost.** A look at `/proc` for each of root's writes to a set-id file. Root's write from a PID namespace that the mount cannot see now clears the bits.

**Review.** A model that attacked the mends. A list that a non-member set in an overlay left the set-gid bit. That is mended, and has a case. The first mend also brought [H1416](bug-H1416-clearing-set-id-undoes-a-chmod.md).
