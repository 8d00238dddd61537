# C1422. In a user's overlay, a member's write clears a set-gid bit that a disk keeps

State: open

**Found by.** A model that attacked the mends, with `SEED=2 STEPS=1500` in the random case of `cases/overlay_permissions.py`. The release has it too.

**How it showed.** A user appended to a file of its own primary group, of mode 2767, in an overlay that a user namespace had mounted. The mode became 767. Without the group's right to run the file, that bit grants nothing.

**Cause.** The write comes in the name of the overlay's mounter, who is no member.

**Mend.** None was tried. Each commit would have to carry the thread's primary group in place of the mounter's.

**Test.** The case `a_members_write_in_a_users_overlay_keeps_a_set_gid_bit_that_grants_nothing`, which is expected to fail.

**Cost.** None.
