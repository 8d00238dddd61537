# 380. Overlays, and the kernel's checks on every shared mount

**The problem.** An overlay judges its users by its own copy of each mode, and then acts as its mounter. The mount and the rank see only that mounter. So wherever the kernel's mode was old or incomplete, nobody checked at all. A comparison with ext4 showed three holes: [H1410](bug-H1410-an-overlay-judges-by-the-mode-before-a-list.md), [H1411](bug-H1411-a-shared-mount-without-the-kernels-checks.md) and [H1412](bug-H1412-a-write-in-an-overlay-keeps-set-uid.md).
The kernel's source was not at hand. What is said of it here is inferred from the cases.

## A mode that a list has set
| Option | Verdict |
|---|---|
| Refuse writable overlays | The last resort. It was not needed |
| Refuse lists there with EOPNOTSUPP | No, on paper. `cp` would fall back on `chmod`, but no real list could be set |
| Make the change and answer ESTALE, so that the kernel walks again | No, on paper. It does not repeat a call on a descriptor, which is what `cp` makes |
| **The helper looks the inode up, until it sees the new mode** | Chosen. It needs no lock of the inode, and success rests on what was seen |

One `setfacl` that made a long series of changes in an overlay took 3.02, 1.87 and 3.08 s, against 0.48, 0.57 and 0.58 s before. The machine was busy, and the new build was a debug build, so that overstates the cost.

## `nodefault_permissions`
| Option | Verdict |
|---|---|
| Refuse only an overlay on such a mount | It leaves watches, `..` and pipes open to strangers |
| Refuse the option on every shared mount | A line in `fstab` that followed the guide would fail at boot |
| Turn the checks on for every shared mount | One that cannot read stacks would then wait for a dead rank 0, though it had asked not to |
| **Turn them on where stacks can be read, and refuse the rest** | Chosen |

Users' own mounts still have no such checks, so the tests must go on covering that way with several users. They share one mount through the planted breach `NoKernelChecks`, which a release build lacks.

Writable overlays were later refused, and their code deleted ([487](487-refusing-what-cannot-be-kept.md)).
