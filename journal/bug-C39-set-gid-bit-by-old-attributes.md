# C39. Without `default_permissions`, a new program's set-gid bit is judged by old attributes

State: partly mended

**How it showed.** Another node gave a job's set-gid working directory to the job's own group. A set-gid program that the job then made there lacked the bit. With `default_permissions` it has it, since the kernel's check renews the directory first.

**Cause.** `mode_strip_sgid` goes by the mode and group that the kernel last heard of, and the request carries only what is left of the mode.

**Mend.** When a program is made in a directory that the kernel takes to be set-gid, the mount reads the mode from `/proc/PID/syscall` and puts the bit back. The rank then judges it (`mount/src/ops/names.rs`). A caller that forged the mode would gain only what it could have asked for.

**What is left.** `openat2`, io_uring, a caller that the mount may not trace, and a umask that takes the group's right to run. The error is on the safe side. `chmod` the program, or mount with `default_permissions`.

**Test.** The case `set_gid_bit_is_judged_by_old_attributes`, which fails without the mend. Its twin for `openat2` is expected to fail.

**Cost.** A look at `/proc` for each file that is made there with the group's right to run it, only without `default_permissions`. Not measured.
