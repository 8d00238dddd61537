# C181. `listxattr` and `getxattr` give ESTALE in a removed working directory

State: closed: the rest is no wrong answer

**How it showed.** Another node removed a job's working directory. Once that was purged, both calls on `.` gave ESTALE.
That may be the one ESTALE in the review of [C42](bug-C42-changes-of-an-alias-miss-its-directory.md), of which no record was kept.

**Found by.** The mend's author, by a search for calls that a second walk does not help.

**Cause.** Nothing keeps a working directory from being purged, and the second walk finds the same one.

**Mend.** If its last attributes show that it had no extended ones, the mount says so (`mount/src/ops/attributes.rs`).

If it had some, the mount keeps it from being purged while it is open, has a descriptor with `O_PATH`, or is some thread's working or root directory (`mount/src/kernel/unlinked.rs`). The kernel does not tell of those, so the mount looks through `/proc`, only when a census names such a directory. If that misses one, the calls give ESTALE as before.

**What is left** is that clear error, and never a wrong answer:
- For changes of a purged directory's attributes.
- Under a limited credential, once another node has moved the directory and its last parent has been purged. Nothing then shows that it lay within the credential's path, so the rank must refuse. A copy in the mount could be out of date, which is worse.

**Tried and failed.** To keep a removed directory that has extended attributes from being purged for as long as the kernel has it, as is done for files, and to ask the kernel at each census to forget it.
`listxattr` then worked, and the directory was purged once the job had left. But if another node had first moved a file out of it, the kernel's old entry for that file kept it, though nobody used it: it was still there after 55 s.
Nothing would end that but a lack of memory or the unmount, so it was undone. The mount would have to drop such entries too, and it keeps no list of a directory's files.

**Test.** The case `extended_attributes_of_a_purged_working_directory_give_estale`, and `a_removed_directory_keeps_its_extended_attributes_while_it_is_used`, and `a_removed_directory_that_is_held_by_its_path_keeps_its_extended_attributes`, which fail without the mends. `directory_that_was_moved_and_removed_loses_its_extended_attributes` is expected to fail.

**Cost.** A directory with extended attributes that a kernel still knows is purged one census later.

**Review.** On real processes, the case fails on the old program and passes on the new. No living directory lost its extended attribute in the trials of [C82](bug-C82-confined-mount-loses-a-removed-directory.md).

**Checked in the kernel's source.** The kernel does not force this one. It is a clear error for a directory that has gone, and stays because the mend above kept such directories from being purged.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
