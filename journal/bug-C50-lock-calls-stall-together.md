# C50. A mount's lock calls stall for 14 s, under `healthy`

State: mended

**How it showed.** In chaos seed 154112 of [journal 154](154-an-outside-check-after-the-first-mends.md), lock calls on different files of one mount took 14 s and ended together, while `status` said healthy.
It needs no fault: `rankfs chaos --seconds 15 --job-scale 25 --faults kill-standby` broke `HonestStatus` in each of five runs. The kernel's stacks showed all those threads waiting for the mount, and each stall ended with one large store to a shared mapping by another job.

**Cause.** Since [A23](bug-A23-lock-renews-only-its-own-file.md), a grant had the kernel drop the pages of all its user's open files, and waited for that. The kernel writes dirty pages back one at a time to drop them, each is a commit,
and it kept finding the pages that the other job had just stored to. All grants took turns for that file. Every single call to a rank was quick, so nothing was reported.

**Mend.** A grant leaves a file alone if others may have stored to it, unless its own job has it open or mapped. For any other file that its job does not use, it waits 50 ms at most.

**Test.** `a_grant_does_not_write_back_a_strangers_stores`.

**Cost.** While a stranger of the same user has such a file, each grant reads the descriptors and mappings of its job's processes from `/proc`. Not measured.
A process outside the job, which reads on the holder's behalf through a mapping, may see old bytes unless it takes a lock itself.

**Review.** Beside a job that stored to 8 MiB without end, 224 grants took 63 ms at most on an overloaded machine. But one unlock took 21 s, by the same write-back: [C84](bug-C84-unlock-writes-back-a-strangers-stores.md).
