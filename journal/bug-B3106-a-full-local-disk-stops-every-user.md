# B3106. A full local disk stops jobs that map nothing

State: mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** One user's large mapping waited for room in `TMPDIR`. Once others had written 128 MiB, every user's writes through `O_RDWR` hung.

**Cause.** Their pages made the mapper's old, and beyond a second bound everybody waited.

**Mend.** Beyond that bound only the users wait whose own pages are old and cannot go.

**Test.** `a_full_local_disk_holds_up_no_other_user`, which fails on 0.3.0, and `a_full_disk_stops_a_user_who_maps_many_small_files_and_no_other_user`.

**Cost.** While the disk is full, each user who maps files can keep up to 256 MiB more in the mount's memory. The mapper's own user still waits in all its jobs that open files with `O_RDWR`.
