# H1415. Another node's rename of a file strips its bind

State: partly mended

**Found by.** A model that tested the release, with `user/renaming-a-file-elsewhere-strips-its-bind.py`.

**How it showed.** A container had a file bound read-only. Another node renamed it and renamed it back, and the container looked in between. The container could then overwrite it. It could by the new name too.

**Cause.** The kernel moves only a directory's entry when a look-up finds it elsewhere. A file's new name has no mount, and the truth about its old name detaches that.

**Mend.** The container is refused what the bind kept it from, by whatever name: EROFS for a change of a file that was bound read-only, and EACCES for one that something else had covered. That ends with its namespace ([381](381-binds-that-cannot-follow.md)).

**A second mend.** The helper now moves the kernel's entry, so the bind follows, in every namespace ([412](412-moving-a-bound-entry.md)). That brought [A1708](bug-A1708-the-helpers-rename-reaches-a-rank.md).

**What is left,** after that attempt. A bind in a namespace that the mount cannot see is lost, as in [H13](bug-H13-rename-elsewhere-strips-a-container.md), whose case shows that. Only the refusal is left if the file has several names, its old directory has gone too, its tree is sealed, it is renamed again before the move has ended (a tester saw that with a rename every 20 ms), or the mount is read-only or cannot see stacks. That does not reach the mount's own namespace, or one that the container makes afterwards. And while the old name's rank is down, the new name is unguarded.

**Tried and failed.** For a file with several names, the bind followed to the next name that was found ([the patch](bug-H1415-follow-any-name.patch)). The open case passed. But if the job first used a link that had been there all along, the bind went onto that, and the renamed file was writable as before. Nothing records which name came from which, so it stays out.

**Test.** The cases of H1415 in `cases/mounts/binds.py`, which fail without their mends. `a_bind_of_a_file_with_two_names_follows_in_the_mounts_own_namespace` is expected to fail.

**Cost.** A request when a look-up finds that another node has taken a file from its name, and a search of `/proc` if that file still exists. That entry has the figures.

**Review.** A model that attacked the mends. The refusal ended when the container's first process exited, and never began if the tree was sealed after the rename. Both have cases now. See also [C1419](bug-C1419-a-container-loses-a-files-other-name.md) and [H1420](bug-H1420-a-bind-is-lost-with-its-old-directory.md).

**Since [487](487-refusing-what-cannot-be-kept.md)** a bind follows a file of several names if this node has looked them all up, so the older open case passes. If it has not, the bind is lost and nothing is refused any more, so the container can write by the new name: `a_bind_follows_a_file_with_a_name_that_its_node_has_not_seen` is expected to fail. [489](489-checking-the-proofs-about-names.md) says why this stays listed.

**The refusal is back for that file,** if it has no fewer names than before, and so has been renamed. The container then cannot write by its other names either, which loses nothing. `bec01b4e` refused those too. That case passes as `a_bound_file_with_a_name_that_its_node_has_not_seen_stays_read_only`.

**What is left** is a rename together with the removal of an unseen name. That leaves the same rows as a removal of the bound name, after which the others must stay writable ([C1419](bug-C1419-a-container-loses-a-files-other-name.md)). `so_does_one_that_loses_that_name_too` is expected to fail.

**Since [691](691-no-answer-detaches-a-mount.md)** both are refused, since a wrong refusal loses nothing. That case passes, and C1419's is expected to fail in its place.
