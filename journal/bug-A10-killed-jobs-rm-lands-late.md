# A10. A killed job's delayed `rm` deletes its rerun's synced output

State: mended

**How it showed.** A job was killed while its `rm out` waited on a slow link. The rerun, on another node, made `out` anew and synced it. Then the request arrived.

**Cause.** A removal or a rename named only a name, and took whatever had it on arrival.

**Mend.** `Unlink`, `Rmdir` and `Rename` say what each name is expected to hold: nothing, or an inode at a version of its contents, since a rerun may also write in place. If that is the change's only fault, the rank answers `Again`. `Client::change_as_found`, which the mount and the C library use, then looks again, but only while its caller lives. At first it dropped the condition after eight such refusals, so that a name which changes all the time could not starve it. Now the rank [asks whether its caller lives](350-a-change-expires.md).

**Test.** `a_removal_or_a_rename_takes_only_what_it_expects` in the simulator, and the cases `killed_jobs_rm_takes_the_reruns_output` and `killed_jobs_mv_publishes_the_reruns_half`.

**Cost.** The three messages are longer, which changes the protocol. Each name is looked up first: from the cache on a mount, unless the name is contended, and by one more request in the library if it is not cached. Not measured.

**What that left.** A late change still applied if the rerun had left the name and its contents just as they were, as when it had made nothing yet in the directory that a late `rmdir` took.
Now [a change expires](350-a-change-expires.md) before its job has gone from a mount. For the library, see [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md).

**Review.** A file was renamed 100 times while another node appended to it and synced without pause, and each rename succeeded. By the code, the try without a condition is sent only after eight refusals that its caller has lived through; no run staged a kill at that moment.
