# 426. A run of the tests that CI leaves out

They ran at `342b921d`, in a debug build, on a machine that other work kept busy. The two halves of `scripts/test-by-hand` were started by their own commands, side by side.

## The ignored Rust tests
**Chaos noticed every planted breach,** so its judge is known to work. Its longer runs, the larger model of witnesses and the local store's losses of power passed too.
One run, of wanderers, could not start Ceph while [I1906](bug-I1906-two-cases-starve-the-run-by-hand.md) starved the machine, and passed afterwards.

The removal of 1,000 files of 100 GiB was left out, for it needs a quiet machine. The many seeds of expiries were stopped after some minutes, with no verdict.

## The cases
315 passed, seven open ones failed as expected, and one open race did not show. Those that had failed beside I1906, or before it, were run a second time. These failed again:

| Case of | How | Verdict |
|---|---|---|
| F22 | No block was freed. `938540b6` fails it too | The case's fault: it killed its mounts, whose sessions then held up the purge. Mended. It also cannot be staged from a shell's background, which ignores SIGINT |
| C84, a vast job | A stranger's store was written back. `938540b6` passes | Probably the write-back after 5 s that B1024 brought, since the case takes longer than that |
| C1 | Its workers did not finish in 45 s | The machine. 400 rounds take 4.9 s on both builds, so it needs 37 s at best. No job was won twice in those |
| H4 | Its files were not opened in 240 s | Not traced. It also ran out of time in [328](328-which-cases-ci-can-bear.md) |
| G470 | A silent OSD cost up to 3.3 s | On three busy cores. [427](427-what-the-mends-cost.md) has a quiet machine's figures |
| E570, on the local store | The report named one directory's extended attributes as lost, though nothing differed | The judge was blind: each imported directory has one, the import's note of its origin, which no listing shows. It now asks for that by name. Three more runs lost no such note. Its first run had hung beside I1906 |

The two overload cases of I1906 have no verdict.
