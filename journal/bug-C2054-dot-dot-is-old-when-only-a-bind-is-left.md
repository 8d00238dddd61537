# C2054. `..` leads to the old parent when only a bind of the mount is left

State: mended

**Found by.** A tester (a model), on real processes. The release has it too.

**How it showed.** After `mount --bind /mnt/t /scratch; umount /mnt`, another node moved a job's working directory. The job's `rm ../scratch` then removed the file in its old parent.

**Cause.** The helper has the kernel follow a move by walking to the new place ([C15](bug-C15-rename-sees-an-old-ancestor.md)). It began each path at the bind as if that were the top. When the walk failed, the job went on by the old tree.

**Mend.** The helper walks from a bind that shows the new place. If none does, as on a detached mount, a call whose path may climb past the moved directory gets ESTALE (`would_reach_old_parent` in `mount/src/ops/moves.rs`). A disk refuses such a `..` too, once the directory has left the bind.
The mount must be able to read the caller's path, and does not see a `..` in a symbolic link. Both belong to C15.

**Cost.** A check does not say which step of a path it is for. So on such a mount a path with n times `..` can be refused for a move up to 2n levels above its start. Each call that climbs there spends 0.2 s on the helper's tries first. Other mounts read their table of mounts once more after a move that could not be followed. Not measured.

**Test.** `dot_dot_follows_a_move_when_only_a_bind_is_left` and `dot_dot_is_refused_after_a_move_out_of_the_only_bind`, which fail without the mend.

**Review.** A tester (a model) found two faults. The mend brought one: once the bind's own root had moved, every path with `..` in it gave ESTALE. A call is now refused only if its caller's mounts show the old parent, or if it has none left. And if the top had been mounted anew, the helper walked in that other mount, and the job read the wrong file as before. The helper now checks the device first.
`dot_dot_works_within_the_only_bind_after_its_root_has_moved` and `dot_dot_follows_a_move_in_a_bind_when_the_top_has_been_mounted_anew` failed until then.
