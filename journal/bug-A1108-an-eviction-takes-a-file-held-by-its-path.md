# A1108. An eviction takes a removed file that is held by `O_PATH`, and its node goes on

State: open

**Found by.** A model that tested the mend of [A1101](bug-A1101-an-eviction-takes-an-open-file.md), on real processes.

**How it shows.** A job holds a file only by an `O_PATH` descriptor. The file is removed, and the node is evicted. Opening it through `/proc/self/fd` then gives ESTALE, but the mount still says `serving`. By reading, a bind mount is the same.

**Cause.** The client stops for a purged file only if that is open, and such a descriptor sends the mount no request.

**Why it is not mended.** The mount would have to guess, from an inode that the kernel does not forget, that a job counts on it. A watch or a call in flight keeps one too, and before Linux 6.18 the kernel cannot be asked to forget. A wrong guess stops every job on the node, whereas this job does get an error.

**Remedy.** Open the file for reading.

**Test.** The case `a_mount_stops_if_an_eviction_takes_a_file_that_is_held_by_its_path`, which is expected to fail.
