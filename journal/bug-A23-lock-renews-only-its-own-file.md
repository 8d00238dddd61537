# A23. A lock renews only its own file

State: mended

**How it showed.** Two nodes counted in a file that they kept open, under a lock on another, and lost half their updates.

**Cause.** A grant renewed the kernel's pages and size of the locked file alone.

**Mend.** A grant renews every file that the caller's user, or root, has open for reading on that mount. If such a file's rank does not answer within 50 ms and the caller's process did not open it, the kernel drops its pages without asking. So only those who do read it wait for that rank.

**Test.** `a_lock_passes_on_the_open_file_beside_it`, `a_dead_rank_holds_up_no_lock_of_a_job_that_never_used_it…`, and the case `lock_file_does_not_pass_on_the_file_beside_it`.

**Cost.** A grant looks at each of those files in the client's cache, and asks the rank if that has lapsed. While a rank is down a grant can take 50 to 200 ms longer, and the files there lose their cached pages. Speed was not measured.

**Review.** Since `read` goes round the cache, only a mapping or `splice` needs this mend, and `a_lock_passes_on_the_open_file_beside_it` cannot show it. `a_grant_renews_a_mapping_of_another_file` does. On a busy machine, 3,000 open files took a lock and its unlock from 45 ms to 70. From reading, a grant waits for a dead rank if its own process opened a file there, and heeds no signal meanwhile.
