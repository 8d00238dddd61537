# B2701. A killed job's write to a mapped page lands after its lock has gone

State: mended

**Found by** the outside check, once in its record ([576](576-a-record-of-the-last-code.md#a-killed-write-lands-after-its-lock-has-gone)). `bec01b4e` has it too.

**How it showed.** A job was killed inside a `pwrite` through a descriptor with `O_RDWR`, under a lock on another file. Another job on its node had that page mapped. Once the first had gone, another node took the lock and read the old bytes. The killed job's bytes then appeared, and stayed.
A loop of such writes that is killed at random showed it in 7 and 10 of 30 tries, and in none with no mapping.

**Cause,** by reading, and staged. The kernel copies such a write into its page before it sends the request. If the job is killed before the mount has read that, the kernel takes the request back, and the mount never hears of it. The bytes stay in the mapped page. They differ from its original, so its next write-back commits them as if they had been stored.

**Mend.** The kernel looks for capabilities just before it copies a write, so the mount notes that thread until its request is answered (`kernel-cache/src/pages/unconfirmed.rs`). After a part that ends with a page, it notes the next MiB too.
When a dying process closes such a file, or any file that is locked, the pages of its own unanswered writes are swept. That commits the bytes or drops them. The sweep runs by itself, so it does not keep the killed job, and the job's locks wait for it (`mount/src/live/mappings/killed_writes.rs`).

The first form swept for every thread that had gone, whatever its process. A tester (a model) showed that a stranger's kill then lost a living job's direct read into its mapping, in 7 of 123 outputs. So each note names its process.

**Test.** `a_killed_write_to_a_mapped_page_does_not_land_after_its_lock_has_gone`, which failed in 20 runs of 20, and `a_strangers_kill_drops_no_page_that_a_device_is_filling`.

**What is left.** If such a write covers several mapped pages of which only some are dirty, only its part in those lands. The place of a write that the mount never read is unknown, so all that file's pages are swept. Another job's direct read into a mapping of that same file can be lost then, as in B44.
