# H3205. Four other answers detach mounts

State: mended

**Found by.** A model that went through every answer after which the kernel drops an entry.

**How it showed.** A container's read-only bind became writable if its directory left a mount with `root=` and the old parent was then removed. A stranger's look-up of `.snap` detached what was mounted in a snapshot. By reading, so did an old name that had been interrupted for 30 s, and a removal or a rename that lost a race to another node's move.

**Cause.** Each answer was true, and the kernel drops the entry after it.

**Mend.** A removed parent is parked like any directory with mounts inside, if what has left it cannot be followed. The 30 s end in ENOMEM, and no longer in the truth. `.snap` gives ENOMEM where it has mounts. A removal or a rename that finds nothing gives ESTALE there, and its second walk follows the move ([691](691-no-answer-detaches-a-mount.md)).

**Test.** The two cases of H3205 fail on `425f5d2b`. The 30 s and the lost race have no case.

**Cost.** No table has the paths under `.snap`, so a stranger's look at any `.snap` that the kernel has gives ENOMEM while something is mounted under one. A removal or a rename that loses a race searches `/proc`, under the kernel's lock.
