# C30. `access` says yes to what an `open` refuses

State: mended

**How it showed.** With `default_permissions`, which is now root's default, `access` goes by the mode alone. So it allows writing to a sealed file or under a read-only credential, and anything to a squashed root. The `open` is still refused.

**Cause.** `fuse_permission` sends no ACCESS request then, and its GETATTR does not say which rights are wanted. FUSE has no way to mark an inode as immutable.

**Mend.** A mount with a read-only credential is now a read-only mount, so there the kernel says no. Where root is squashed, the mount reads from `/proc` whether root's check is for `access` or `chdir`, and for which rights, and fails it if the credential lacks them (`mount/src/ops/checks.rs`).

In a sealed tree on a writable mount, the kernel now keeps no attributes, and the mount refuses the request for them if that is for `access` with `W_OK` (`mount/src/sealed/names.rs`). It reads the caller's call only if the mode would let the caller write.
That needs the right to read stacks, and Linux 5.7. This was once undone for its cost.
A read-only mount that squashes root now keeps no such attributes either, so that root can be refused there. `access_allows_a_squashed_root_to_read_a_sealed_file_on_a_read_only_mount` fails without that.

A sealed file may have names outside its tree, and a job may have entered a directory before it was sealed. There the mount sees only that some seal has marked the inode, and to ask as an `open` does would void one that is unfinished.
So `access` with `W_OK` asks the rank by a new query, which changes nothing. That also serves a mount without `default_permissions`.

**What is left.** A mount with `default_permissions` that cannot read its caller's call: without the right to read stacks, before Linux 5.7, or for a caller in a namespace that it cannot see. Nothing else tells it what the kernel is checking.
`access_allows_an_unseen_caller_to_write_to_a_sealed_file` is expected to fail.

**Tried and failed.** To show modes with no right to write would falsify `stat`, and not stop root.

**Test.** The cases `access_allows_what_an_open_refuses`, `access_allows_a_squashed_root_everything` and `open_heeds_the_limits_of_the_credential`.
`access_allows_writing_to_a_sealed_file_by_a_name_outside` and `access_allows_writing_to_a_directory_that_was_entered_before_its_seal` fail without the query. In the simulator, `asking_whether_an_inode_is_sealed_voids_no_seal_and_counts_only_a_published_one`.

**Cost.** A trip out of the kernel for each name of a path in a sealed tree, and for root and the owner a look at `/proc` too. On a machine that was overloaded ten times, the median `stat` of a path of three names went from 168 to 288 µs for root, and from 157 to 183 for a stranger. Unsealed it took 147 to 291.
The query raised the version of the messages to 6. Each `access` for writing to a marked inode outside a sealed tree costs a request, and waits for the ranks of the inode and of the tree's top, as the `open` would.
A seal now saves little on root's writable mounts, and the benchmarks' figures for it are out of date.
A tree's own mount and a read-only mount pay nothing unless they squash root, and `-o nodefault_permissions` never does. On a mount that squashes root, each of root's checks and `stat`s costs a look at `/proc`, which was not measured.

**Review.** Somebody else stopped every daemon, and used a warm sealed tree from inside on a writable mount. `stat`, `access`, an absent name, a listing, a read and a program's start all went on, since the mount answers from memory. So the mend costs only speed there.
They found that it broke overlays ([C96](bug-C96-access-refuses-an-overlay-on-a-sealed-tree.md)), and that a squashed root was still told that it may read any sealed file. That is now refused on a writable mount, which `access_allows_a_squashed_root_to_read_a_sealed_file` tests.
The query was tried on real processes too. Its two cases and that of the read-only mount fail on the old program and pass on the new. `access` was right for a sealed file by a name on another rank, through `/proc/self/fd`, with an empty path and on a confined mount. It was also right from a directory entered before its seal, for pipes, and for links and `..` that lead out, with and without `default_permissions`.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
