# 633. What is left of a call's time

**Problem.** Single calls took 0.36 to 0.56 of `bec01b4e`'s time where a quarter was wanted, `cp -al` and `rm -r` 0.6 to 0.7 for a third, `micromamba create` 15 times a disk's for 5, and streams reached 0.2 to 0.5 of tmpfs's rate for 0.6. Two figures also looked like regressions.

**All those targets are still missed, but for a stream that is only written.** No new mechanism was allowed, and the profiles showed nothing large that needs none. Everything but the first table ran on three cores of a machine whose load was 100 to 1,200, so it goes by processor time and counts.

## On a quiet machine
Release builds of `bec01b4e` and of `951e1ae5` with the changes below, in turn, two runs each. Five measurements ran side by side, each on six or eight cores of its own. The tools were `examples/small-changes/measure` and `scripts/time-contents`.

| | Now | `bec01b4e` | Ratio of means | Goal |
|---|---|---|---|---|
| Make, µs, of 5,000 | 723, 735 | 1,384, 1,084 | 0.59 | 0.25 |
| `chmod` | 341, 235 | 823, 665 | 0.39 | 0.25 |
| Rename | 453, 487 | 1,602, 1,405 | 0.31 | 0.25 |
| Unlink | 309, 401 | 782, 747 | 0.46 | 0.25 |
| Make, at a round trip of 0.2 ms | 2,619, 2,016 | 2,334, 1,974 | **1.08** | |
| Make, 64 jobs | 18,570, 14,615 | 17,308, 13,338 | **1.08** | |
| The same through the library | 9,231, 10,655 | 7,550, 5,931 | **1.48** | |
| `cp -al` of three copies, s | 7.5, 7.4 | 10.6, 8.8 | 0.77 | 0.33 |
| `rm -r` | 4.4, 5.1 | 8.7, 9.3 | 0.53 | 0.33 |
| Write a stream, GB/s | 1.35, 1.16 | 1.36, 1.27 | 0.74 of tmpfs | 0.6 |
| With `O_RDWR` | 0.42, 0.44 | 0.38, 0.46 | 0.25 of tmpfs | 0.6 |
| Read it | 1.80, 2.05 | 1.14, 1.33 | 0.53 of tmpfs | 0.6 |
| With `O_RDWR` | 1.72, 1.69 | 0.67, 0.73 | 0.47 of tmpfs | 0.6 |
| 64 readers | 3.18, 2.88 | 4.04, 3.43 | **0.81** | |
| With `O_RDWR` | 1.96, 1.77 | 1.43, 1.47 | 1.29 | |

## The two suspected regressions
The earlier figures for streams had set a development build against a release. These are release builds in turn, two runs each, and the mount's processor time.

| | `bec01b4e` | `968c2e3c` |
|---|---|---|
| 64 jobs make 100 files each: µs a file | 529, 439 | 481, 420 |
| The same, the holder's | 182, 165 | 181, 165 |
| 64 readers of 16 MiB each, with `O_RDONLY`: seconds | 2.21, 2.10 | 2.17, 2.26 |
| With `O_RDWR` | 3.62, 3.19 | 3.25, 3.60 |

So neither costs more processor time than it did, and from this I took both for noise. **That was half wrong.** On the quiet machine the readers with `O_RDWR` are faster than they were, but 64 jobs make files 8% more slowly again, and 48% through the library. 64 readers with `O_RDONLY` are a fifth slower too.
Those figures came too late to follow. For the makes, the first suspects are the spinners, since those jobs and their servers have three cores each.

## What was changed
Development builds in turn, three runs each. The later one has both changes, and the mend of [C2841](bug-C2841-dot-dot-is-old-after-a-look-up.md). Only `tar` keeps a directory open.

| The mount's processor time, ms | Before | After | |
|---|---|---|---|
| `tar -x -C` of 1,403 files | 1,829, 1,907, 1,667 | **1,408, 1,476, 1,492** | [One read for an open directory](bug-C2542-an-open-directory-slows-each-request.md). The mount's reads fell from 109,000 to 70,000 |
| 1,500 makes | 910, 1,018, 844 | 974, 945, 1,048 | Smaller futures: **no gain that shows** |
| 1,500 renames | 905, 1,083, 965 | 900, 1,052, 885 | The same |
| `du` of that tree | 131, 143, 117 | 129, 134, 115 | So C2841's mend costs nothing that shows |

**A wrong guess.** `memmove` led the profile's own code, at 5 to 6%, and a rename's future was 13 KiB, or 27 beside an open directory. Two wrappers each held their operation twice. They no longer do, but that is a few microseconds a call, and within the noise here.

## Rooflines
| Work | Trips | Changes | Floor | Where the rest goes |
|---|---|---|---|---|
| Make | 8 | 2 | 216 µs | Two thirds of the mount's time is its own code, in which none of rankfs's functions has 1% |
| `chmod` | 3 | 1 | 101 | |
| Rename | 7 | 1 | 129 | Its four checks of the directory cannot take the fast path, and each reads the call twice |
| Unlink | 5 | 1 | 115 | |
| `cp -al` of 1,403 files | 63,000 | 1,881 | 0.6 s | Path walks: 33 trips a link |
| `rm -r` of both | 18,500 | 3,002 | 0.37 s | As for unlink |

The floor takes 7 µs a trip and 80 a change on loopback, which are the least that have been seen. A quarter of `bec01b4e`'s time is 1.8 to 3.5 times that, so those targets are not below the floor. But reaching them takes fewer layers for a request, and no single cure. `micromamba`'s target [is below its floor](509-what-polling-gains-and-costs.md#what-is-left-of-a-trees-time).

| A stream, the mount's processor time | Writing: 2.3 s a GB | Reading: 2.5 s a GB |
|---|---|---|
| The store's own reads or writes, on tmpfs | 30% | 17% |
| Hash and cipher | 21% | 22% |
| The kernel's copy to or from the mount | 11% | 15% |
| The mount's own copies, and zeroing | 17% | 6% |
| Faults for fresh buffers | 7% | 11% |

The first three rows are the floor. On three cores they allow about 2.2 GB/s, before the job's own share. That is just the target for reading, and nearly twice that for writing. With more cores, a writer with `O_RDWR` still takes a page and copies into it as on tmpfs, and then waits for the mount's copy. That keeps it near half of tmpfs's rate at best.

## Parallel HDF5
Four processes write 1 MiB through Open MPI's own layer, on the local store. `968c2e3c` took 14.8 and 13.2 s, and `bec01b4e` 14.7 and 13.6. tmpfs took 3.4, all of it to start. **So it has not gained there.**
For 4,000 such locked pieces the mount sends 15,700 requests, and the holder works for 1.5 ms a piece. Its profile is led by copying, decoding and encoding the chunk's list of changed ranges, [as before](517-locks-ahead-of-a-stride.md). That list is a stored type.

## Not built
| Idea | At most | Why not |
|---|---|---|
| An `O_RDWR` reader's originals share the block that was fetched, with no copy | 8% of the mount's time for such reads | A run of 128 KiB could keep 4 MiB alive, which breaks the stated bound on memory |
| A reader that is over that bound waits for evictions, and spills nothing | 5% with 64 readers | An eviction can wait for a rank that is down, and would hold up other ranks' jobs |
| The local store reads into a buffer that it has not zeroed | 5% of a cold read | Only that store would gain |
| Other limits for the spinners: a wait of 2 ms for an answer, and no end of credit at one long yield | Unknown | They can be judged only on idle cores, and there were none. The first is the likelier: at a round trip of 0.2 ms a change takes longer than the 0.8 ms that its reader waits |
