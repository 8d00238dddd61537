# C82. A confined mount is refused a removed directory that it has open

State: open

**How it showed.** In seed 156019 of [journal 156](156-an-outside-check-after-the-second-mends.md), a job on a confined mount had a directory open. That was removed, and then its parent. After a takeover, six calls on the descriptor gave EACCES, where a disk shows an empty directory.
The program from before the second mends does the same.

**Cause.** The rank decides whether a directory is inside a credential's path by climbing its parents (`namespace/src/access/confine.rs`), and only files have tokens. It seems that the climb fails once the parent has been purged. That was read, and not traced.

**Why it is left.** No mend has been tried. A removed directory could keep its parent from being purged, or note the nearest living one. Calling it inside would show any credential the attributes of any such directory.

**Test.** The case `confined_mount_is_refused_a_removed_directory_after_a_takeover`, which is expected to fail.
