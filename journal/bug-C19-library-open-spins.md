# C19. `rankfs_open` spins in a removed directory

State: mended

**How it showed.** In a working directory that had been removed and purged, opening `.` never returned, and making a file gave ESTALE.

**Cause.** After ESTALE it resolved the path again without end, and `.` always gave the same inode.

**Mend.** It tries again only while the path leads to another inode. By path, a purged directory gives ENOENT.

**Test.** The case `library_open_spins_in_a_removed_directory`.

**Cost.** None.
