# E1805. An import says that a job uses a file which nobody has open

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** Just after `diff -r` on a mount, a second `import --tree` refused some files, exited with 1 and advised `--overwrite`. Nothing was lost.

**Cause.** A node holds a file that was read until it has sent its note of that, a second later. The import's three tries took milliseconds.

**Mend.** It tries three more times, over 5 s.

**Wrong guess.** The files had many names, so the import's own looks were suspected. A try for each name changed nothing, and without the reads no import failed in six.

**Cost.** A file that is really in use is refused 5 s later.

**Test.** `an_import_replaces_linked_files_that_were_read_a_moment_ago`.
