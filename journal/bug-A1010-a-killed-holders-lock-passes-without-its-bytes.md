# A1010. On a full store, a killed job's lock passes on without what it wrote

State: mended

**How it showed.** The next holder, on another node, read the old bytes with no error. When there was room, the file changed under its lock.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `record/killed-holder-on-a-full-store-passes-on-nothing.py`.

**Cause.** An unlock waited only for held bytes whose writer was still there. And the mount forgot who had written a file at any flush, even one that left the bytes held.

**Mend.** An unlock waits for every held write whose writer has had no error (`Op::HandOver`). The mount remembers the writers of held bytes, and the openers of held stores, after their files are closed. The killed process itself goes as before.

**Test.** The two cases of A1010, which fail on `938540b6`.

**Cost.** That lock stays until there is room, or the file is removed.
