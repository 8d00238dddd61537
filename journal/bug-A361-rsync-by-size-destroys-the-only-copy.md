# A361. `rsync --size-only --remove-source-files` destroys the original of a file without contents

State: open

**How it shows.** A file from `import --listing`, or from an import by `44879182`, has its source's size and no contents. `rsync --size-only` skips it, and `--remove-source-files` removes the original.

**Found by.** The author of the mend of [A290](bug-A290-an-import-loses-the-only-copy.md).

**Cause.** That rsync asks only for the size, and never opens the file.

**Why it is open.** Only a false size or a failed `stat` would stop it. A size of 0 makes the file read as empty, with no error. Any other spoils the sums that such trees are loaded for, and a failed `stat` stops `ls` and `rm` too. `import --tree` makes no such file, and `check` counts them.

**Test.** The case of A361, in `cases/moving_in_again.py`, is expected to fail.
