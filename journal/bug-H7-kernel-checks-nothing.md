# H7. On a default mount a stranger gets past modes and owners

State: mended

**How it showed.** A stranger could watch a 0700 directory, climb through one by `..`, write to a pipe that it might only read, and read a program that it might only run.

**Cause.** The kernel does those things without asking the mount, and checks them itself only with `default_permissions`. That was not the default, because of [H8](bug-H8-kernel-judges-by-the-old-mode.md) and [H9](bug-H9-checks-wait-for-rank-0.md).

**Mend.** With those two mended, it is the default for root's mounts that let other users in. `-o nodefault_permissions` gives the old way. An ordinary user's mount with `allow_other` still has to ask for it: the kernel would refuse that user's helper its touches of other people's files, and the mount could not read stacks. In the C library, `.` and `..` now need permission to search.

**Test.** The five cases of H7. The mount's tests now run with the new default, as do two of the differential test's three mounts. Two tests check the old way on a mount of their own.

**Cost.** One more trip out of the kernel for each step of a path and each `open`. A trial build took 1.6 to 2 times as long to run programs, or 1.1 to 1.3 times from a sealed tree; this one has not been timed. `access` no longer reaches the mount ([C30](bug-C30-access-allows-too-much.md)), and the kernel judges `fchmod` and `fchown` by the owner that it last heard of.

**Review.** pjdfstest passes all 8,798 on a mount with `-o suid,dev`. Calls on a descriptor after another node's `chown` showed [C33](bug-C33-new-owner-cannot-fchmod.md).
