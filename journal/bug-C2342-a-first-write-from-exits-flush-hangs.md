# C2342. On RADOS, a first write from within `exit`'s flush of stdio never ends

State: open

**How it shows.** A program puts a stream of `fopencookie` over the C library, writes less than a buffer, and returns from `main` without `fclose`. It hangs, and its bytes are not stored. `bec01b4e` does the same. The local store is not affected.

**Cause.** `exit` holds glibc's list of streams while it flushes them. A client's first write waits until librados has been loaded, on another thread. One of the libraries that this brings in calls `fopen`, and waits for that list. `gdb` shows it in `_IO_link_in`, below `rtnl_tc_read_classid_file`.

**A way to mend it.** Once the program is exiting, never load librados, and use the helper that exit handlers' writes already have. That was not tried.

**Test.** The case of C2342 in `cases/failures/long_waits.py` is expected to fail.
