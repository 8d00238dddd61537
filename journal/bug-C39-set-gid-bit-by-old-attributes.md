# C39. Without `default_permissions`, a new program's set-gid bit is judged by old attributes

State: open

**How it showed.** Another node gave a job's set-gid working directory to the job's own group. A set-gid program that the job then made there lacked the bit. With `default_permissions` it has it, since the kernel's check renews the directory first.

**Cause.** `mode_strip_sgid` goes by the mode and group that the kernel last heard of, and the request carries only what is left of the mode.

**Mend.** None has been tried. The mount could read the mode from `/proc/PID/syscall`, for each program made in such a directory. The error is on the safe side. `chmod` the program, or mount with `default_permissions`.

**Test.** The case `set_gid_bit_is_judged_by_old_attributes`, which is expected to fail.

**Cost.** None.
