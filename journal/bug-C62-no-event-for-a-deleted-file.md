# C62. inotify gives no `IN_DELETE_SELF` for a file

State: open

**How it showed.** A process watched a file, and removed it on the same mount. It got `IN_ATTRIB`, but neither `IN_DELETE_SELF` nor `IN_IGNORED`. Directories give both.

**Cause.** The kernel sends those when its own count of links reaches zero. The mount gives it [a spare link](71-the-link-count-that-the-kernel-keeps.md), so that it never
refuses to link to a file that another client has given a second name.

**Mend.** None has been tried. After each removal the helper could show the kernel a count of zero, which would take several more trips for every file, watched or not.
Watch the directory for `IN_DELETE`, or `stat` the name after `IN_ATTRIB`.

**Test.** The case of C62, which is expected to fail.

**Cost.** None.
