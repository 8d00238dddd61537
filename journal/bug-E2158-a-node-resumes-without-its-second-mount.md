# E2158. The health check resumes a node without its second `noauto` mount

State: mended

**Found by** a tester (a model), by reading. It was then staged under a real Slurm.

**How it showed.** Two mounts that `fstab` lists with `noauto` had died. The check brought back the first, unmounted the second, and could not mount that. Its next run resumed the node, whose jobs would have written to the directory beneath.

**Cause.** Such a mount is made again only if the node was drained for it, and the reason named just the first.

**Mend.** Before it unmounts anything, the check adds that path to the node's reason.

**Cost.** One more call of `scontrol` for each further broken mount.

**Test.** `a_node_stays_drained_until_its_second_mount_is_back_too`, which fails without the mend.
