# A1108. An eviction takes a removed file that is held by `O_PATH`, and its node goes on

State: mended

**Found by.** A model that tested the mend of [A1101](bug-A1101-an-eviction-takes-an-open-file.md), on real processes.

**How it shows.** A job holds a file only by an `O_PATH` descriptor. The file is removed, and the node is evicted. Opening it through `/proc/self/fd` then gives ESTALE, but the mount still says `serving`. By reading, a bind mount is the same.

**Cause.** The client stops for a purged file only if that is open, and such a descriptor sends the mount no request.

**Mend.** After an eviction the mount finds the files that may be held in that way, and asks their ranks for each. That keeps one which is still there. If one has gone, and the kernel will not forget it, the mount stops ([410](410-files-that-are-used-without-being-open.md)).

**Cost.** A search of `/proc` after each eviction. A mount that cannot see its callers asks about every file that its kernel has.

**Test.** The case `a_mount_stops_if_an_eviction_takes_a_file_that_is_held_by_its_path` fails without the mend. `an_eviction_that_takes_only_cached_files_stops_nobody` guards against a wrong guess.
