# C640. A limited job's renames hold up the other jobs on its node

State: partly mended

**How it showed.** Behind 16 renaming threads under a limit of 4 requests a second, another job's rename took 11.8 s.

**Cause.** The kernel has one lock for a mount's renames between directories, and each limited thread waited for its turn under it.

**Mend.** A thread that is over its limit takes its turn during the rename's walk, which its kernel stack shows, and is not put off under the locks (`mount/src/rate_limits.rs`). Its requests are charged as before.

**Test.** The case of C640 in `cases/tools/purges_and_limits.py`. The longest of 177 renames now took 18 ms, and the limited job made 2.8 a second.

**A second mend.** Every call that makes or removes a name does likewise, since it held up a rename in its directory, and all those behind that. `a_limited_job_that_makes_names_holds_up_no_rename_in_its_directory` fails without it.

**What is left,** after an attempt. A limited job's first look-up of a name, or its listing, still waits under the directory's lock. A listing makes no request before it takes that. A mount that cannot see stacks waits under the locks as before: nothing tells it a walk from a check under them. `a_limited_job_holds_up_no_rename_on_a_mount_that_may_not_trace` is expected to fail.

**Tried and failed.** [A patch](bug-C640-excuse-look-ups-and-listings.patch) excuses look-ups and listings too, and has every other request of the job take a turn, even one that the cache answers. Eight processes looked up new names, or listed one directory of 3,000 again and again, under a limit of one request a second. These are single runs, on a busy machine.

| | Six renames of another job | The limited job's look-ups in 20 s | Its whole listings in 20 s |
|---|---|---|---|
| As it is | Not done in 15 s | 14 | 0 |
| With the patch | 0.1 s | 9 | 32 |

So listings escape the limit, as renames did in [C641](bug-C641-failing-renames-escape-a-limit.md). And the job's cached reads would wait too, with their pages locked.

**Why no whole mend exists.** A mount can slow a job only by putting off an answer. A job that lists through one descriptor sends nothing but requests under the directory's lock. So does one that makes names in its working directory, on a mount whose kernel checks no permissions. Either those wait, or the limit does not hold.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.

`nor_does_one_that_looks_up_new_names_there` shows what is left, and is expected to fail.
