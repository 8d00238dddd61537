# E560. `check` calls a large tree with a quota damaged

State: mended

**How it showed.** After `import --generate 150000` and a quota above that, `rankfs check` said of 39 sound directories that each "has a subdirectory that is charged to other quotas", and failed.

**Cause.** The scan took it that an inode's row speaks only of that inode, so it judged those facts in the piece where it had read them. The rule for quotas, which was written at the same time, has a directory's row speak of its parent.
Where the two were in different pieces, the parent never heard of it. Every test of quotas fitted one piece.

**Mend.** Every piece now gives the join whatever it says of inodes elsewhere, so no rule of the audit depends on the pieces. That reads the inodes once more.
`check_passes_a_quota_tree_that_spans_many_pieces` covers it.
