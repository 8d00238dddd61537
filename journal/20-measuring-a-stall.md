# Measuring a stall so that it cannot flatter

**Problem.** The stall is the product's main number, and there are several ways to get a small one by accident.

**What counts as the stall.** Three definitions were considered.
1. Until the rank is active. It is the easiest, and it is too small: in a run of 20 kills on RADOS the status showed
   `active` after 0.11 to 0.25 s, and jobs waited 0.17 to 0.37 s. In one handover on an overloaded machine the two
   were 0.52 s and 1.31 s.
2. The longest wait of a change for its safe reply. A job that is stuck in a `stat` has no change outstanding, and four
   calls in five are reads, so most of the waiting would not be seen.
3. **The longest wait of any call, or the time until the failed rank has made a new change safe, whichever is longer.**
   An outage ends only when every call that began before the recovery has been answered, so the slowest is never cut
   off by the end of the measurement.

The price of 3 is that it also counts waits that the fault did not cause. They are negligible for rankfs. CephFS with
four ranks has calls of many seconds with no fault at all, so `docs/benchmarks.md` gives its longest wait before the
first fault beside its stall.

**Other ranks.** If every job touches every rank, all of them are stuck on the dead one within milliseconds, nobody asks
the healthy ranks anything, and their stall is a perfect zero. So three jobs in four use only their own rank, and every
call carries the set of ranks that it needs. The same holds for dead clients: one job in four watches a directory far
away, so the dead clients' directories do get visitors, while the others keep measuring outside them. Only the
directories where a dead client published or watched count as "inside". The hot reference files, which it had also linked,
do not.

**Fixed rates.** Latency counts from the intended start. Stalls count from the actual start: otherwise a job that had
been held up by the dead rank would blame its next call, to a healthy one.

**Being fair to CephFS.**
- The first tuned run stalled for over 20 s with a 3 s beacon grace. The log showed that the monitor did nothing until it
  was 60 s old: `mds_beacon_mon_down_grace` protects a young quorum. Every benchmark cluster is young, so that
  setting is now 0, and the same run stalls for 3.6 s.
- CephFS's long waits without a fault looked like waits for its 5 s tick, so `mds_tick_interval = 1` was tried. The jobs
  wound down sooner after the load, but throughput and stalls were no better (worst stalls of 16.5 and 11.9 s, watched
  for longer, against 8.4, 8.2 and 13.6 s), so `--tuned` leaves it alone.
- A blocking client gets a thread of its own and runs the workload on it, so it pays for no hand-off that the library's
  clients are spared.
- CephFS moves a pinned directory only if it is not empty, and several seconds later. The benchmark asks each server for
  its subtrees, and starts only when they have moved.
