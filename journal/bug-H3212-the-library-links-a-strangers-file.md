# H3212. The C library links a stranger's private file

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** An ordinary user's `rankfs_link` gave root's file of mode 600, and root's set-uid program, names that outlasted root's removal.

**Cause.** `fs.protected_hardlinks` was left to the kernel and the mount. So were `fs.protected_symlinks` and `fs.protected_regular`.

**Mend.** The library and `rankfs fs` read the three settings as they start, and their paths apply them (`client/src/protections.rs`).

**Test.** The two cases of H3212 in `cases/rights/library_protections.py` fail on `425f5d2b`.

**Cost.** A read of a core or two, mostly from the cache, for a link, for a symbolic link at the end of a path, and for `O_CREAT`.
