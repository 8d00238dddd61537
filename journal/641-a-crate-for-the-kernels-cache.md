# 641. A crate for the kernel's cache

**Problem.** The mount was to be four crates, of which none depends upwards. `kernel-cache` was still a folder of 8,500 lines, which reached into the helper, the keeper, the dispatcher and the replacement of a mount.

**The move.** The helper went with it, since all its errands are for the kernel's cache. So did the table of mounts, the list of work that must end before a replacement, and the passing of tables by name. Five constants and one conversion moved down. No logic changed.

**What it is not.** The plan was for state machines with no I/O and no clock, which the simulator drives against a model of the kernel. That was not built, and no part of it was tried. The rules are `async` functions that read `/proc`, sleep and send notices between their steps.
So the mount's rules for pages and names are tested only on real kernels, by `races`, `differential` and the cases. The simulator has the client's side of them: leases on pages, loans and stored answers.
[B2701](bug-B2701-a-killed-write-lands-after-its-lock.md) and [C2841](bug-C2841-dot-dot-is-old-after-a-look-up.md) are of the kind that such a model should find. A rewrite after the last outside check would have left unchecked code in the place where most bugs have been.
