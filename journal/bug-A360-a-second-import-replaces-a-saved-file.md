# A360. A second import replaces a file that was saved in rankfs

State: mended

**How it showed.** A user edited an imported file with `sed -i`, which renames. The source was then frozen by `chmod -R a-w`, and the last import put the old contents back without a word. It did the same to an older file that had been moved to an imported name.

**Found by.** A review, on real processes.

**Cause.** A file counted as written here only if its mtime was its ctime, or later than its source's *ctime*. A rename ends the first, and any `chmod` of the source the second.

**The first mend** added more rules about times, and a note of when each directory's first import began. It still replaced a file that had changed on both sides, if the source's mtime was the later.
It erred the other way too: in 154 runs over a source that changed at random, it refused 131 names that nobody had written in rankfs. Users set times, so no rule about them can be right.

**Mend.** An import replaces only what an import has brought to that very path, and nobody has written since. The change that gives a copy its times also raises its version to a *stamp*, a hash of its path between 2^48 and 2^49
(`admin/src/import/tree/stamps.rs`). Any write moves the version on, a rename changes the path, and only root can stamp. All else is reported and left, so both sides are kept. The rules about times are gone.

| Other ways | Why not |
|---|---|
| A hidden attribute on each file | One more change and row for each, and a request whenever `ls -l` or `exec` asks an imported file for an attribute. Only a file's further names are noted so |
| One stamp for all | `mv a b` in rankfs would go unnoticed |
| Keep every replaced file under another name | An ordinary update would fill the store with old copies |

**Cost.** Six more bytes in each imported file's row. A file with thousands of holes waits for its own compactions before it is stamped.
After a directory has been renamed in rankfs, or filled by another tool, files in it whose sources change are reported and not replaced. So are a file's names beyond its 513th.

**Test.** The cases of A360, in `cases/tools/moving_in_again.py`. Before this mend, the one with 15 files replaced five that it should have spared.
