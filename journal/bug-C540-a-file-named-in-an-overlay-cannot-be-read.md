# C540. A file that gets its first name in an overlay cannot be read

State: mended

**How it showed.** In a writable overlay on a mount, a program made a file with `O_TMPFILE`, wrote it and linked it. While it was still open, it could be opened once by its name. After that, opening or renaming it gave EINVAL.

**Cause.** As with [hard links](290-containers.md#overlays), the overlay goes on checking the entry that its inode first had. That one has no name.

**Mend.** `O_TMPFILE` gives EOPNOTSUPP there, and programs then make the file with a name. The overlay's own copies still use it.

**Test.** The case of C540 in `cases/mounts/containers.py`.
