# C1422. In a user's overlay, a member's write clears a set-gid bit that a disk keeps

State: mended

**Found by.** A model that attacked the mends, with `SEED=2 STEPS=1500` in the random case of `cases/overlay_permissions.py`. The release has it too.

**How it showed.** A user appended to a file of its own primary group, of mode 2767, in an overlay that a user namespace had mounted. The mode became 767. Without the group's right to run the file, that bit grants nothing.

**Cause.** The write comes in the name of the overlay's mounter, who is no member.

**Mend.** If the thread is a member of the file's group, its write goes in that group's name (`mount/src/ops/set_id.rs`).

**Test.** The case `a_members_write_in_a_users_overlay_keeps_a_set_gid_bit_that_grants_nothing`, which fails without the mend.

**Cost.** A few looks at `/proc` for each write to a set-id file under an overlay.
