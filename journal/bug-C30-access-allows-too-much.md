# C30. `access` says yes to what an `open` refuses

State: partly mended

**How it showed.** With `default_permissions`, which is now root's default, `access` goes by the mode alone. So it allows writing to a sealed file or under a read-only credential, and anything to a squashed root. The `open` is still refused.

**Cause.** `fuse_permission` sends no ACCESS request then, and its GETATTR does not say which rights are wanted. FUSE has no way to mark an inode as immutable.

**Mend.** A mount with a read-only credential is now a read-only mount, so there the kernel says no. Where root is squashed, the mount reads from `/proc` whether root's check is for `access` or `chdir`, and for which rights, and fails it if the credential lacks them (`mount/src/ops/checks.rs`).

**What is left.** Sealed trees on an ordinary mount. The kernel keeps their attributes, so `fuse_permission` sends nothing. A tree's own mount, or `-o nodefault_permissions`, answers rightly.

**Tried and failed.** To let the kernel keep no attributes there, and read the caller's stack at each check. `access` then said no. But a `stat` of a path of three names went from no request to four, and from 5 µs to 9.6 ms on a heavily loaded machine. That breaks what a seal is for, and what [Environments](../docs/environments.md) promises, so it was undone. To show modes with no right to write would falsify `stat`, and not stop root.

**Test.** The cases `access_allows_a_squashed_root_everything` and `open_heeds_the_limits_of_the_credential`. `access_allows_what_an_open_refuses` is expected to fail.

**Cost.** A reading of the stack for each of root's checks and `stat`s on a mount that squashes root. Not measured.
