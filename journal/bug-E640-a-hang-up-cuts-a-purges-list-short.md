# E640. A hang-up leaves the list of `find --delete` incomplete

State: mended

**How it showed.** After SIGHUP, 640 files were gone and 400 had been printed.

**Cause.** Only SIGINT and SIGTERM let the batches under way end.

**Mend.** SIGHUP does too, unless it was being ignored, as under `nohup`. A remark that standard error no longer takes is dropped, where it would have been a panic.

**Test.** The cases of E640 in `cases/tools/purges_and_limits.py`. The first failed before.
