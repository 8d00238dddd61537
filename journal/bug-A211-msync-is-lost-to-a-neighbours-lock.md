# A211. An `msync` is lost to a neighbour's lost lock

State: mended

**The lead.** The kernel writes back all jobs' pages of a file in one request, in nobody's name. The mount refused that request if any job that had the file mapped had lost a lock. So a job with no lock lost its stores too.

**Staged.** `msync_is_lost_to_a_neighbours_lost_lock`: two jobs map one file, one has a lock, and the other stores. After the eviction the first calls `msync`, and then the second. On the old program the stores were lost, though their job had no lock. Both calls gave EIO, so it was not in silence, and the case passes there too.

**Mend.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)). The stores are lost with the mount, and every `msync` on it fails, since each ends in an `fsync`. The loss is now what is promised, and the case holds the mount to reporting it.
