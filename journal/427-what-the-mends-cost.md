# 427. What the mends cost, all together

Each bug's entry says what its own mend costs. This sets the whole against `938540b6`.

**Method.** The two builds ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. Both were release builds without link-time optimisation. Every run is given, or the range of all three.

## One mount, on the local store
| Seconds | `938540b6` | `342b921d` |
|---|---|---|
| Making 5,000 small files | 9.9 to 11.8 | 10.1 to 10.7 |
| Reading them | 2.6 to 3.4 | 3.1 to 3.7 |
| Removing them | 5.0 to 5.8 | 5.1 to 5.9 |
| 5,000 appends | 5.4 to 6.9 | 5.7 to 6.2 |
| 50,000 writes of 4 KiB | 2.0 to 3.1 | 2.7 to 3.4 |

All ranges overlap, but small writes and reads look slower. A caller that the mount cannot see or trace pays far more: see [340](340-what-proc-does-not-prove-is-unknown.md).

## On RADOS
```sh
rankfs bench machines --store rados --scratch /dev/shm --seconds 2 --calm 1 --faults 3 --silence holder,osd
rankfs bench kestrel --store rados --faults 0 --seconds 10
```
| | `938540b6` | `d1e75760` |
|---|---|---|
| A silent holder: the worst wait of three faults, in seconds | 1.21, 1.25, 1.31 | 1.46, 1.16, 1.29 |
| A silent OSD | 1.87, 1.89, 1.89 | 1.51, 2.03, 1.58 |
| `kestrel`, thousands of requests a second | 82, 87, 85 | 78, 97, 96 |

No run had a wrong answer or evicted a live client. The host took much processor time from the newer build's first run, and some from the older one's last. So nothing here shows a cost. This machine is slower than that of [the benchmarks](../docs/benchmarks.md), so compare only across a row.

## Not measured
The pipeline, the mends after `d1e75760`, and most mends by themselves.
