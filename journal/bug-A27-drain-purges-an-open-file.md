# A27. A drain purges an open file

State: mended

**How it showed.** A file was open at rank 1, and had been moved to rank 2 and removed. Rank 1 was drained to rank 2, and the file was purged.

**Cause.** Rank 1's stub kept the file until that rank retired. The heir then used a census from before its clients had come.

**Mend.** A census proves nothing once a rank has retired since it began, and its candidates wait for the next.

**Test.** `censuses::a_census_from_before_a_drain_does_not_purge_a_file_that_was_opened_at_the_drained_rank` in the simulator, and the case.

**Cost.** One round of each purge is repeated when a rank retires or is added.

**Review.** Somebody else drained a rank that had deleted files open on four mounts, some of them opened at another rank, and let purges run afterwards. None was lost: see [A25](bug-A25-purged-after-an-open.md).
