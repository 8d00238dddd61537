# C1008. Core files are empty without `default_permissions`

State: mended

**How it showed.** A job that crashed left a `core` of 0 bytes.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `user/core-dumps-are-empty.py`.

**Cause.** The answer to CREATE has the [spare link](71-the-link-count-that-the-kernel-keeps.md), and Linux dumps into no file with two.

**Mend.** A thread that is dumping core, or may be, gets the true count.

**Test.** `a_core_dump_is_whole_without_default_permissions`, which fails on `938540b6`.

**Cost.** One read of `/proc` for a create with `O_EXCL` and `O_NOFOLLOW`.
