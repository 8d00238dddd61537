# 333. Runs of standard test suites, mostly before the first release

[Compatibility](../docs/compatibility.md#standard-test-suites) gives only each suite's latest result. These are the results that it had at `5a48fb40`, whole.

These runs are from before [the mends](README.md#bugs), at `97cd377` or earlier.
Linux 7.3, two ranks, RADOS (Ceph 16.2, three copies) unless noted, on one machine that was overloaded two to three times by other work.
`a` and `b` are two mounts. The short forms in `crates/rankfs/tests/cluster/mount/` run with the other tests.

| Check | Command | Result |
|---|---|---|
| pjdfstest | `prove -r pjdfstest/tests`, as root in `a` | All 8,798 pass; also with `default_permissions` |
| The quick generic tests of xfstests, local store in memory | `./check generic/N` with `FSTYP=fuse` | Of 169 that apply, 151 pass, 10 fail as listed below, and 8 could not be judged |
| fsx from xfstests, local store in memory | `fsx -q -N 1000000 -S 4711 a/f` | 1,000,000 operations in one run, clean |
| fsx 0.3, local store in memory | `fsx -N 25000 -S SEED a/f`, for seeds 101 to 140 | 1,000,000 operations in all, clean. (It never unmaps what it reads, so one run that long slows to a crawl) |
| The same on 10 MiB, with holes, `fallocate`, `sendfile`, `copy_file_range` and reopening | `fsx -f CONFIG -N 200000 -S 12 a/f` | Clean; so are 20,000 operations of each kind of run on RADOS |
| The tests of access lists in xfstests, local store in memory, since the mends | `tests/generic/N`, for the group `acl` | All 12 that apply pass. 697 needs `default_permissions` |
| dbench | `dbench -D b/dir -t 30 4` | No error |

pjdfstest was last run on the local store in memory. Of xfstests' 633 quick generic tests, 464 need something that FUSE, rankfs or the test machine lacks, such as a block device, reflinks or quotas.
633 needs `-o suid`, and 184 and 434 `-o dev`. Those that fail meet a difference from the list above:

| Tests | Difference |
|---|---|
| 003 | Reads did not change `atime` then, and there is no `strictatime` |
| 213 | `fallocate` sets no space aside |
| 294, 306, 452 | There was no `remount` then |
| 426, 467, 477, 777 | No export by file handle |
| 504 | Locks are not in `/proc/locks` |

086, 391, 394, 460, 564, 597, 598 and 756 change the kernel's settings or raise a hard limit, which was not allowed. 597 and 598 should be expected to fail without `default_permissions`.

A holder was killed every 3 s, 57 times, while dbench, pjdfstest and these jobs ran. None reported an error, and `rankfs check` then found nothing.

| Job | Checked by |
|---|---|
| `git clone` into `a` | `git fsck` and `git diff` in `b` |
| `tar -x` of 15,000 files, 240 MB | `diff -r` and `tar -d` in `b` |
| `rsync -aH` of the same | `rsync -aHcin --delete` against `b` lists nothing |
| `configure` and `make -j4` of IOR | The program's code equals that of a build on a local disk |
| Snakemake, 74 steps that alternate between `a` and `b`, `--latency-wait 0` | The result equals that on a local disk |

Streaming 1 GiB with `dd bs=1M`, written with `conv=fsync` on one mount and read on another, in MB/s, three runs in turn:

| | Write | Read |
|---|---|---|
| rankfs | 395, 457, 437 | 427, 1,163, 1,115 |
| ceph-fuse | 415, 452, 486 | 339, 295, 390 |

The writing mount's memory peaked at 440 MB, and the reading one's at 360 MB.
