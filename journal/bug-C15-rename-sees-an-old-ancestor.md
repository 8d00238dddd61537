# C15. A legal rename fails after another node's move of an ancestor

State: open

**How it showed.** A process had `outer/inner` open, and another node moved `inner` out. Moving `outer` into that descriptor then gave EINVAL.

**Cause.** `lock_rename` judges by the kernel's own tree, and `do_renameat2` fails if the source's entry is the ancestor that it found. The mount is not asked.

**Mend.** None yet, but one is possible. The kernel looks both names up before it compares, so the mount can give `outer` a stand-in, as for [C1](bug-C1-two-renames-both-succeed.md). In an experiment on Linux 7.3 that provoked one, the same rename reached the rank and succeeded. The mount would have to see at the second look-up that the kernel's chain of parents is out of date, answer ESTALE, and give the stand-in on the second walk. The kernel then drops the real entry of `outer`, which breaks `getcwd` inside it and detaches what is mounted there. That may be worse than the refusal, which opening the child by its new path avoids.

**Test.** The case `rename_sees_an_old_ancestor`, which is expected to fail.

**Cost.** None.
