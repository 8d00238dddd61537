# H580. A linked file tells a confined mount of another tree's quota

State: mended

**How it showed.** `system.rankfs.quotas` of a file that was linked in from another project gave that project's path and totals.

**Cause.** The rank checked that the file was in sight, and not its trees.

**Mend.** For a file, a confined credential is told only of trees above or inside its path. A directory in its sight has no others.

**Test.** `a_linked_file_tells_a_confined_mount_of_no_other_tree`, which failed before.
