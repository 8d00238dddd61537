# H4. One user's 550,000 open files cut a confined mount off

State: mended

**How it showed.** The mount's connection was closed at every census, and nothing was purged.

**Cause.** The answer listed all that was open, and passed the limit on a message.

**Mend.** The rank names 4,096 candidates at a time, and the answer lists only those: see [A25](bug-A25-purged-after-an-open.md).

**Test.** `connections::a_census_hears_of_every_held_candidate` among the client's tests, `censuses::many_candidates_are_named_in_parts_and_those_that_are_held_stay` among the rank's. The case `many_imported_open_files_cut_a_confined_mount_off`.

**Cost.** As for A25.

**Review.** On a busy machine the case again could not open its files in the 240 s that it allows, so it has still not been seen to pass. It needs 2,300 creates a second, and so a quiet machine.

Two more runs, with four times as many busy threads as cores, missed that limit too, and such a machine made 330 to 430 files a second. A profile showed one cost that grows with the open files: [H28](bug-H28-open-files-slow-the-mount.md). The case has still not been seen to pass.

It missed the limit once more at a higher scheduling weight. So a second case imports the files, and has 720 s to open them, in all 29 processes at once. It demands the same afterwards, and passed: no connection was closed, and a bystander waited 0.5 s. With the program from before the mend it failed: the connection was closed 311 times.
Both cases now also require that the files were really opened.

After H28 was mended the first case missed its limit twice more, with four to eight times as many busy threads as cores. It fails while it sets its scene, before the deletion, so its failure says nothing of this defect: the 240 s are a demand on the machine's speed.
Nothing was found that grows with the open files. Up to 137,000 of them, a create cost a lightly optimised mount 0.65 to 0.95 ms of processor time, with no trend, while the machine gave time for only 210 to 500 a second. Whether it passes on an idle machine is still not known, and its limit is unchanged.
The case that imports its files has as many of them, the same processes, the same deletion and the same two demands. It leaves out only the creates, and passed again, in 253 s: no connection was closed, and a bystander waited 0.2 s.
The first case missed that limit once more with an optimised program, beside other cases, on a machine with about as many busy threads as cores.
It then passed, unchanged, with an optimised program on a machine that had cores to spare: no connection was closed, and a bystander waited 0.1 s. Its processes have no directory open, so [H34](bug-H34-a-jobs-open-directories-slow-it.md) is not what slows them.
It has little time to spare: on a busy machine, four such processes made 1,700 files a second with that program, and 4,200 with the one from before all mends, in one run each.
