# E1312. A path through `/proc/PID/root` names another tree

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** `import --tree /proc/PID/root/data` copied the host's `/data`, and `seal` sealed another directory. Both exited with 0.

**Cause.** The mend of [H1310](bug-H1310-commands-follow-a-users-symlink.md) brought it. It followed each link by its text, which for such a link is only `/`.

**Mend.** The kernel follows the links of `/proc`, if they are root's.

**Test.** `an_import_through_proc_copies_that_processs_tree`.

**Cost.** None: it adds no request, wait or stored byte.
