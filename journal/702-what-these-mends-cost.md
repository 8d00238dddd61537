# 702. What the mends of writes, leases, names and commands cost

`425f5d2b` against `1b215137`, in turn, three runs each, on an idle AMD EPYC machine of 32 cores. Both were release builds without link-time optimisation, with one rank on the local store and one mount. The tree was `/usr/include`. All figures are seconds.

| | `425f5d2b` | `1b215137` |
|---|---|---|
| 20,000 lines by `echo`, in one `>>` | 0.98; 1.19; 1.10 | **10.62; 11.30; 9.75** |
| 3,000 small files by `echo >` | 3.27; 3.68; 4.41 | 3.49; 3.83; 3.38 |
| `cat` of those | 1.20; 1.39; 1.44 | 1.27; 1.36; 1.19 |
| 50,000 `stat`s, five levels down | 5.23; 6.12; 6.30 | 5.64; 6.36; 5.58 |
| 200,000 writes of 100 bytes | 6.05; 7.98; 8.04 | 7.23; 8.57; 7.24 |
| Writing and syncing 1 GiB | 1.03; 1.06; 1.15 | 0.86; 1.08; 0.91 |
| 500 times `flock` round an append | 4.56; 5.29; 5.36 | 5.12; 5.12; 5.15 |
| `cp -a` of the tree | 23.9; 23.1; 25.4 | 23.4; 24.5; 24.6 |
| `grep -r` | 26.8; 11.2; 13.3 | 15.2; 13.5; 12.6 |
| `rm -r` | 8.62; 9.73; 10.40 | 8.72; 8.95; 9.71 |
| `rankfs fs rm -r` | 5.57; 5.63; 6.24 | 4.39; 4.27; 3.66 |
| `rankfs import --tree` | 3.37; 3.08; 3.19 | 3.54; 3.21; 3.01 |
| The same again, with nothing to do | 0.52; 0.43; 0.42 | 0.50; 0.45; 0.43 |

Only the log's cost stands out from the spread. `fs rm -r` is quicker on this tree of many files, though a tester had found it three times slower on one of small directories (A3300).

The pipeline, RADOS and the full size were not timed, nor were the mends that followed `1b215137`.
