# C1419. A container loses a bound file's other hard link, or waits for its rank

State: mended, but for a wrong refusal that guards against a loss

**Found by.** A model that attacked the mends.

**How it showed.** It came with the mend of [H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md). One name was bound read-only. The other gave EROFS once the first's rank had been paused, or the first had been removed. And a look-up waited 250 ms for each other name on a silent rank.

**Cause.** A timeout counted as a rename, and so did a removal that left another name. The names were asked about in turn.

**Mend.** They are asked about together, and a slow answer is awaited in the background. A file that has fewer names than the mount last saw has not been renamed.

**What is left.** If this node has never seen the file's link count, a removal still counts as a rename. That errs towards refusing, and belongs to H1415.

**Test.** The case `a_container_keeps_a_bound_files_other_names`, which fails without the mend.

**Cost.** None.

**What is left.** A container is again refused a file's other names once the bound one has been removed. Sparing those let it write after a rename ([H1702](bug-H1702-a-bind-of-a-file-with-other-links-is-lost.md)), so that was undone. Removing the bound name leaves the same rows as renaming it and removing the other, so the mount cannot tell. `a_container_keeps_a_bound_files_other_name_once_the_bound_one_is_removed` is expected to fail.

**The rest has ended.** A file with several names gets no refusal ([487](487-refusing-what-cannot-be-kept.md)), and that case passes. The price is in H1415.

**It is back, by choice** ([691](691-no-answer-detaches-a-mount.md)). Sparing those names let a container write its read-only input after a rename and a removal, which loses data. So they are refused if this node has not looked them all up, and the case is expected to fail again.
