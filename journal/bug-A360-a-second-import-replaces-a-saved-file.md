# A360. A second import replaces a file that was saved in rankfs

State: partly mended

**How it showed.** A user edited an imported file with `sed -i`, which renames. The source was then frozen by `chmod -R a-w`, and the last import put the old contents back without a word. It did the same to an older file that had been moved to an imported name.

**Found by.** A review, on real processes.

**Cause.** A file counted as written here only if its mtime was its ctime, or later than its source's *ctime*. A rename ends the first, and any `chmod` of the source the second.

**Mend.** Each directory notes when its first import began ([H360](bug-H360-a-second-import-gives-a-directory-away.md)). A file with another mtime than its source's is also spared if the source has not changed since then, or if that mtime is later than both the source's and that time.
Sparing every newer file was the first idea, but it would refuse each source that was replaced by an older file. A source whose clock is behind can get a file spared for nothing, which is reported.
So can one that was changed after the first run, imported, and then replaced by an older file. In 154 runs with 25 random changes to the source before each, renames and links among them, 131 names were refused although nobody had written in rankfs. A refusal loses nothing, so that was accepted.

**Test.** The cases of A360, in `cases/moving_in_again.py`.

**Left.** A file that has changed on both sides is replaced if it was renamed or given attributes here, and its mtime is before the source's or the first import. One that was given just its source's mtime is never spared. Only a note on each file could tell, at one more change and row for each.
