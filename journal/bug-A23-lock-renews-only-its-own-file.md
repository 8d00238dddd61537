# A23. A lock renews only its own file

State: mended

**How it showed.** Two nodes counted in a file that they kept open, under a lock on another, and lost half their updates.

**Cause.** A grant renewed the kernel's pages and size of the locked file alone.

**Mend.** A grant renews the files that the caller's user, or root, has open for reading on that mount. If some are not done after 50 ms, it looks in `/proc` which of those its job has open or mapped, and waits only for them.
It does not wait for a rank that is down if the kernel has no pages of the file and would ask for each read. See also [C50](bug-C50-lock-calls-stall-together.md).

**Test.** `a_lock_passes_on_the_open_file_beside_it`, `a_dead_rank_holds_up_no_lock_of_a_job_that_never_used_it…`, and the case `lock_file_does_not_pass_on_the_file_beside_it`.

**Cost.** A grant looks at each of those files in the client's cache, and asks the rank if that has lapsed. While a rank is down a grant takes 50 ms longer, and waits for that rank if its job has a file there that goes through the page cache. Speed was not measured.

**Review.** Since `read` goes round the cache, only a mapping or `splice` needs this mend, and `a_lock_passes_on_the_open_file_beside_it` cannot show it. `a_grant_renews_a_mapping_of_another_file` does. On a busy machine, 3,000 open files took a lock and its unlock from 45 ms to 70. The first mend made a grant wait for a dead rank if its own process merely had a file open there. The second test now stages that.
