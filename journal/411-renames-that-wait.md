# 411. Renames that wait

**The problem.** `lock_rename` takes one lock for all of a mount's renames between directories. Whatever one of them waits for, all do: a dead rank ([G1705](bug-G1705-one-waiting-rename-stops-all-others.md)), a silent node ([C1037](bug-C1037-a-rename-behind-a-silent-storer-holds-up-its-node.md)) or a limit ([C640](bug-C640-a-limited-jobs-renames-hold-up-others.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| Wait for the own rank of every directory on both paths | No. Every rename would wait for rank 0 |
| Fail a slow look-up with ESTALE, and wait in the second walk | No. That error has the kernel drop the name's entry, with all that is mounted below it |
| Fail a slow rename with ESTALE, let it go on, and give its outcome to the second try | No, as below |
| **Read what the rename needs while its thread still walks** | Chosen. The helper resolves both paths through `/proc`. A wrong guess costs only time |

## A rename that has been sent
The lock goes only with the answer. While its rank is silent, nobody knows whether the rename has been made, so neither success nor a failure may be said. That leaves ESTALE, after which the kernel walks both paths once more. But with the locks gone, another job may rename, remove or close a directory on them. The kernel then fails the call by itself, though the rename has been made. So each answer can be wrong, and only waiting is right. A standby keeps that wait to seconds.
