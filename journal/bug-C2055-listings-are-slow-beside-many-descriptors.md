# C2055. A process with threads and many descriptors lists directories 70 times slower

State: mended

**Found by.** A tester (a model), on real processes. It came with the watch on `opendir` ([435](435-watching-listings.md)), and was in no release.

**How it showed.** With 1,000 descriptors of any kind open, 100 listings by eight threads took 8.8 s, where they had taken 0.12. A child's `stat` was 140 times slower while its parent listed. Also, a lock was missed if its opener's next call was an `fstat` of an older opening of that directory.

**Cause.** Only the opening thread's `fstat` shows the new descriptor. Any other request that came before that, or between the `close` and the release, searched all the process's descriptors. The mend's author had foreseen the first, and wrongly guessed that it would be rare: each search delays that `fstat`, and so brings more.

**Mend.** For a listing, only a process with at most 64 descriptors is searched. And such a process is searched, not believed, if the directory is open twice (`mount/src/ops/directory_locks.rs`).

**Cost.** In a process with more, a lock is noticed only on the very descriptor that the opener has first given to `fstat` or listed. glibc's `opendir` does that. The rest belongs to [C14](bug-C14-directory-flock-is-local.md). Those 100 listings took 0.14, 0.19 and 0.10 s with no, 100 and 1,000 descriptors, in one run on a busy machine.

**Test.** `a_listing_costs_no_search_of_thousands_of_descriptors` went from 9,961 reads for each listing to 44. `a_lock_through_a_second_listing_is_not_taken_for_the_firsts` also fails without the mend.
