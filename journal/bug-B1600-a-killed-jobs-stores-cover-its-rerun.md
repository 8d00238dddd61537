# B1600. Before Linux 6.16, a killed job's stores land on top of its rerun's

State: mended

**How it showed.** On Linux 6.1 a job mapped a file, closed it and stored to it. Its mount was paused, and the job was killed and went at once. Its rerun on another node stored to the same bytes, and `msync` succeeded. The file then held the killed job's bytes.

**Found by.** The documents of `938540b6` admitted it. A developer, which is a model, staged it.

**Cause.** On those kernels an exit does not wait for the answers to its write-backs. Their commit met the rerun's, gave way, and was then sent again as a living writer's is.

**Mend.** On those kernels, once a descriptor has been closed and its opener has gone or cannot be seen, a write-back is a late write from its arrival. The rank lays it beneath whatever others commit afterwards (`seen_by_late_stores` in `mount/src/ops/mappings.rs`). That is right for a mapper that lives on, too, since its stores were made before.
A page is clean there as soon as it has been copied. So the mount also gives its lease back only once the write-backs that the kernel has queued have arrived (`mount/src/readers/arrivals.rs`).

**Cost.** On those kernels only: each such write-back reads the bytes around its stores, and each recall of a file that can be stored to takes a look at the mount's own threads. Not measured.

**Test.** `a_killed_jobs_stores_go_beneath_its_reruns_after_a_pause`, which `scripts/test-old-kernel` runs. It failed on 6.1 before. Later kernels keep the job until its stores have landed ([B30](bug-B30-a-job-with-dirty-pages-stays.md)).
