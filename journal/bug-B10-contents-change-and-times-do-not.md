# B10. Contents change under the same size, mtime and ctime

State: mended

**How it showed.** While a job's 512 overwrites were committed, another node read several different contents under the final times. `rsync` would have kept one of them
for good.

**Cause.** Every commit of one backlog had the time of its last write.

**Mend.** The rank moves both times at every commit, by a microsecond at least. A commit that leaves some of the backlog behind is dated 10 ms earlier, so that the last
still gets the time that `fstat` has shown.

**Test.** The case of B10, and `no_two_writes_leave_the_same_times` in `proto`.

**Cost.** None.
