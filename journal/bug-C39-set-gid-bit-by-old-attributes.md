# C39. Without `default_permissions`, a new program's set-gid bit is judged by old attributes

State: mended

**How it showed.** Another node gave a job's set-gid working directory to the job's own group. A set-gid program that the job then made there lacked the bit. With `default_permissions` it has it, since the kernel's check renews the directory first.

**Cause.** `mode_strip_sgid` goes by the mode and group that the kernel last heard of, and the request carries only what is left of the mode.

**Mend.** On such a mount the kernel is never left knowing that a directory is set-gid. Look-ups and changes leave the bit out, and the kernel is made to drop a `stat`'s answer once it has shown it (`mount/src/ops/attributes.rs`).
So it takes nothing from the mode, and the rank judges. The mount applies the umask itself, since the rule goes by the mode from before that. This replaces a reading of the caller's arguments in `/proc`, which missed `openat2`, io_uring and callers that cannot be traced.

**Test.** The cases of C39. Those for `openat2` and for the umask fail without this mend.

**Cost.** A notice to the kernel for each `stat` of a set-gid directory there. Not measured. `statx` with `AT_STATX_DONT_SYNC`, which asks for what the kernel has, lacks the bit.

**Review.** Somebody else made 900 files, directories, pipes, sockets and links, with five umasks and five modes, as root, a member and a stranger, in a plain and a set-gid directory. With and without `default_permissions`, every mode and group was the same as on tmpfs.
