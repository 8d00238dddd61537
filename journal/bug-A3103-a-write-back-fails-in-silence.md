# A3103. Stores are dropped, and `close` and the unlock succeed

State: mended

**Found by.** Two testers (models), by a bad sector in the store and by a failed local disk.

**How it showed.** A MiB of stores through a mapping never landed. `munmap`, `close`, a later `write` and the unlock all succeeded, and the lock's next holder read old bytes. An `msync` failed once, and the next succeeded.

**Cause.** Any error before the stores were buffered only failed the kernel's request. Nothing held them, and no opening was marked. The helper's own write-back then cleared the kernel's flag.

**Mend.** A write-back ends in one place (`mount/src/live/mappings/lost_stores.rs`). Any error there fails, for good, every opening of the file that can have a mapping, and the unlock of each lock that their jobs then have. The kernel is always told that it has succeeded, since it would leave out the flush of the next close.
There are fewer such errors too. If the bytes between the stores cannot be read, up to 256 stores go separately. Sending any number so was tried first: the write-back of a MiB of counters had stalled after 200 s, most likely behind a compaction that needs the same bytes, and its job could not be killed. If the kernel has picked an opening that has failed, a sound one is used.

**Test.** `each_later_call_fails_once_stores_are_lost_with_a_pages_copy`, `an_unlock_tells_of_lost_stores_whose_mapping_and_descriptor_have_gone` and `dense_stores_beside_a_bad_sector_fail_each_later_call` failed before. `a_few_stores_land_beside_a_bad_sector` shows the separate ones.

**Cost.** Nothing says whose stores were lost, so other jobs on the node that have the file open with `O_RDWR` fail too. `sync_file_range` no longer gives the error.
