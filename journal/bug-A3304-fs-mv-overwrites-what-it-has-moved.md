# A3304. `fs mv` overwrites what it has just moved

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** `fs mv run*/out.txt all` left only the last file, with status 0. `fs mv LINK FILE` destroyed the file that the link led to.

**Cause.** It lacked the guards of mv(1).

**Mend.** It refuses a name that it has just given, and a source that is the target's own file or a link to that.

**Test.** `fs_mv_refuses_what_mv_refuses` makes five moves with both programs, and compares. It fails on `425f5d2b`. A comparison on random trees has not been written.

**The attack on the mend.** A second tester found that an absolute link through a mount leads nowhere from the file system's root, so both this guard and A3301's missed it. A link that leads nowhere is now unknown: it is not replaced without `-T`, and replaces no file.
