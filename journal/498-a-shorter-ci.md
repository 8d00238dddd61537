# 498. A shorter CI

**Problem.** CI took 33 minutes, mostly in waiting. Its stages ran one after another, all tests of a cluster shared a process, and a failure could lie thousands of lines above the end.

## What changed
- The lints and the alert rules run beside the build, and the emulated Linux 6.1 beside the cases. It does not run beside the Rust tests, which fill every core: a guest has hung booting under such load.
- `cargo nextest` gives each Rust test a process, and `scripts/apart` its own mounts and network. That also ends what a test leaves running.
- Cases run five to every eight cores, and not one to three, with the longest first.
- A case that could not stage its fault says so, and only that is tried again. One case uses this so far.
- Each stage has a log and a time, and starts with default signal handlers. A failed run ends with its failures.
- In CI itself, FUSE connections that the run has left are aborted at its end. An earlier form of this work left two processes that could not be killed. It then failed in CI with no output, and was lost. Nothing shows that one caused the other.

## Runs
Both were from a fresh clone, on 32 cores, beside builds and trials at loads of 60 to 200. Seconds.

| Commit | Build | Rust tests | Cases | What failed |
|---|---|---|---|---|
| `3d069d5f` | 292 | 204 | 742 | Two Rust tests that changes had outdated. I2444. H2300, a real hole. On 6.1, two cases that it cannot judge, and a mount that did not start beside a case which stalled the guest for eleven minutes |
| `135133db` | 238 | 171 | 536 | E2500, an old bug that a random test drew for the first time |

The stall was not reproduced, and that case no longer runs on 6.1.

## Not done
Faults are still staged by sleeps, and not at named marks. The cases have no folders, and still import each other. Only the benchmarks' and chaos's tests have cores reserved.
