# B27. `tail` cuts a shared log's last line

State: mended

**How it showed.** A node appended a line, and a reader there asked for the size. Another node committed a longer line first. The reader read up to that size, and got the first five bytes of the other's line.

**Cause.** Appends take their place when they are committed, but `stat` counted those that had not been.

**Mend.** While the file is open for reading on that mount, `stat` commits them first, and counts none that come later (`getattr_for` in `client/src/file/mod.rs`).

**Test.** The case of B27.

**Cost.** Such a `stat` waits for a commit, and so for the store. A logger that has its file open only for writing, with no reader on its node, pays nothing. Not measured.
