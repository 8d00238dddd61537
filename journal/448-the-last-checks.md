# 448. The last checks of the mended code

All ran in debug builds on Linux 7.3, on one machine of 32 cores. Unless it says otherwise, other work kept the load between 70 and 210.
[The record under faults](430-a-record-of-the-last-code.md) is of `610ec804`. Two small mends followed it, of B2006 and of a snapshot's wait in A1103, which `01b542e3` has. The only later change to the product is `1d9ee8c7`, which undoes a mend of C1706.

| Check | Commit | Result |
|---|---|---|
| 5,000 seeds from 60,000,000 of each of the simulator's twenty kinds of job | `610ec804` for `mixed`, `contents`, `sealing`, `snapshots` and `order`, and `01b542e3` for the rest | 99,999 passed. **One failed:** [H2205](bug-H2205-a-hostile-replay-overruns-a-turn.md) |
| pjdfstest | `610ec804` | All 8,798 passed |
| fsx, 1,000,000 operations, beside that | The same | Clean, as was `rankfs check` |
| The 108 scripts of the first testers' finds | The same | 104 passed. See below |
| The cases of `old-kernel.txt` | `515fe747` on Linux 6.1, and `01b542e3` on 6.12 | All 36 passed on each |
| The ignored tests of chaos, with its planted breaches | `01b542e3` | All 33 passed. Other crates' ignored tests were not run |
| `rankfs chaos --seconds 60`, without `--starved`, with the other work paused | The same | Every promise was kept through 42 faults. A bystander waited 75 ms at most |
| The cases that are run by hand | `aa658876` | 283 passed, eight open ones failed as expected, and B6's race did not show. Five failed: see below |

The simulator's random clients confirm no change ([A1103](bug-A1103-a-killed-library-programs-change-lands-late.md)), though every real one now does. So those seeds say little about that second trip.

## What failed
| | Why | Afterwards |
|---|---|---|
| The script of E1506, out of inodes | Its job had not filled the disk in its 40 s, and so still wrote during the `rm -r` | Passed at `01b542e3`, at a load of about 50 |
| The script of E1505, on logins | Up to eight new connections in 30 s, where it allows four. Probably Ceph's monitor was starved, which was not traced | Passed then too, with up to three |
| Two other scripts | Not staged. One needs a C library of 32 bits, and one a mount option that is now refused | |
| The case of C112 | A real regression, [B2005](bug-B2005-confirmed-changes-of-one-file-go-one-at-a-time.md). It should also have run alone, and is now marked so | Passed alone at `01b542e3` |
| C1's long case | Its workers ran out of time | Passed at `515fe747`, unchanged |
| H28 and H31 | They compare times of under 2 ms, before and after | Passed at `01b542e3`, at a raised priority |
| H4's first case | It could not make its files in time, as [before](426-the-tests-that-are-run-by-hand.md) | Not run again. Its sister passed |

## CI's suites under that load
| Commit | Rust tests | Steady cases |
|---|---|---|
| `52e42752` | All 1,593 passed | All 963 passed |
| `032b3f2b` | All 1,604 passed | All 995 passed |
| `515fe747` | Stopped part of the way, with no failure | All 1,020 passed |
| `610ec804` | **One failed** ([I2204](bug-I2204-a-benchmarks-test-has-a-fifth-of-a-second.md)). Three crates' documentation tests did not compile, since the checkout was rebuilt beneath them | |
| `01b542e3` | | All 1,029 passed |

The emulated kernel cannot bear such a load at a low priority: two cases' clusters did not start, and that run was given up.
