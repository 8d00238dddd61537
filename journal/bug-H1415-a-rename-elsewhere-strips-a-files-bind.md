# H1415. Another node's rename of a file strips its bind

State: open

**Found by.** A model that tested the release, with `user/renaming-a-file-elsewhere-strips-its-bind.py`.

**How it showed.** A container had a file bound read-only. Another node renamed it and renamed it back, and the container looked in between. The container could then overwrite it. It could by the new name too.

**Cause.** The kernel moves only a directory's entry when a look-up finds it elsewhere. A file's new name has no mount, and the truth about its old name detaches that.

**Mend.** The container is refused what the bind kept it from, by whatever name: EROFS for a change of a file that was bound read-only, and EACCES for one that something else had covered. That ends with its namespace ([381](381-binds-that-cannot-follow.md)).

**What is left.** The bind itself still goes, and the log says so. Nothing is refused in the mount's own namespace, in one that it cannot see, or in one that the container makes afterwards. Before Linux 6.8, the refusal ends with the processes that the namespace had when the bind was lost.

**Test.** The case `a_file_that_is_bound_read_only_stays_so_through_another_nodes_rename` fails without the mend. `a_bind_follows_its_file_through_another_nodes_rename` is expected to fail.

**Cost.** A request when a look-up finds that another node has taken a file from its name, and a search of `/proc` if that file still exists. That entry has the figures.

**Review.** A model that attacked the mends. The refusal ended when the container's first process exited, and never began if the tree was sealed after the rename. Both have cases now. See also [C1419](bug-C1419-a-container-loses-a-files-other-name.md) and [H1420](bug-H1420-a-bind-is-lost-with-its-old-directory.md).
