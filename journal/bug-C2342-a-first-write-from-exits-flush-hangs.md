# C2342. On RADOS, a first write from within `exit`'s flush of stdio never ends

State: mended

**How it shows.** A program puts a stream of `fopencookie` over the C library, writes less than a buffer, and returns from `main` without `fclose`. It hangs, and its bytes are not stored. `bec01b4e` does the same. The local store is not affected.

**Cause.** `exit` holds glibc's list of streams while it flushes them. A client's first write waits until librados has been loaded, on another thread. One of the libraries that this brings in calls `fopen`, and waits for that list. `gdb` shows it in `_IO_link_in`, below `rtnl_tc_read_classid_file`.

**Mend.** librados is never started once `exit` has begun. If the process has no connection by then, its transfers go by the helper that exit handlers already have (`begin_exit` in `store/src/rados/exit.rs`).

**Cost.** A program whose first large write is in an exit handler needs the `rankfs` program beside the library, as any other that writes there does.

**Test.** `a_first_write_from_the_last_flush_of_stdio_ends` hangs on `968c2e3c`.
