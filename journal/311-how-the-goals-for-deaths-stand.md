# 311. How the goals for deaths stand

A live job should wait 2 s at most whichever machine dies, and 5 s for a rack. This entry has each goal with its latest figure. [315](315-the-final-run-at-full-size.md) has those on separate machines.

## Silent machines
`ef523ab5`, a release build with 16 codegen units, on RADOS in memory with default settings. Processes are stopped. One run each, with no wrong answer, eviction or needless deposal.
The command is `rankfs bench machines --store rados --seconds 3 --calm 1 --seed 901`, on 12 cores of a machine whose other 20 ran another benchmark. For mounts it adds `--target rankfs-mount --clients 100 --rate 2100`, on 32 idle cores.

| Falls silent | Goal, s | Library, 20 faults: median and worst | Mounts, 3 faults |
|---|---|---|---|
| A holder and 1% of the nodes | 2 | 1.72, 1.80 (from [268](268-serving-names-before-the-hellos.md)) | 1.61, 1.11, 1.14 |
| An OSD | 2 | 1.48, 1.90 | 1.02, 1.44, 1.78 |
| A rack | 5 | 2.94, 4.79 | 2.72, 2.73, 3.21 |

G532's 27 s did not come again. Six racks took over 4 s. The worst five each spent 0.5 s in `reconnect`, so the successor could not prove that the old lease was over. Why not is unknown.

## A storm searches every absent session for each change
`storm` took 1.90 s at `ef523ab5` on 32 cores, where it had taken 2.57 before [267](267-storms-and-the-ledgers-bound.md)'s change. The rank was active after 0.57 s, and 12.1 million capabilities were back after 1.59.

I profiled the first 3 s of the stall, with `--rate 30000` on eight cores and the local store. One closure had 31% of the successor's thread, and dealing capabilities into buckets 17%.
I first took the closure for the search of a bucket. Its code showed it to be the search for an absent session with a read grant. That goes through all sessions whose grants are not indexed yet, and the index grew only between turns, once the rank was active.
Now a change that faces over 256 such sessions indexes a batch first (`rank/src/coherence/absent_readers.rs`).

**No gain was shown.** That same storm stalled for 5.66 s under the profiler, and for 1.31 and 2.53 without it, before the change. It stalled for 1.59 in the one run after it, at `48f4c1a1`.
The rest of the machine had a load of over 120, and the spread is wider than any gain.

## The rest
| Goal | Figure | Cause | Attempts |
|---|---|---|---|
| A holder's death at Kestrel's load: 2 s, other ranks 0.25 | **Missed.** A kill costs 3.2 to 3.9 s, and other ranks 1.9 to 2.4, on one full machine. 3.0 s on separate ones | The queue of thousands of clients' calls, at a rank with little to spare | Spare connections ([236](236-spare-connections-and-map-updates.md)), 268, more reads at once ([270](270-kestrel-on-separate-machines.md), no gain), and the index above. Not measured again here |
| The same with no warm standby | **Missed.** 10 s | No cache and no spare connections | The busiest rank now takes another's standby (268). A cold takeover itself is no quicker |
| No wait when the leading monitor returns | **Once 2.7 s** (270) | Unknown | None |
| A limping holder is replaced in 10 s | 5 s at `48f4c1a1`, and 8 if the standby has limped before | | |
| A cold replay of 4 GiB: 5 s | **Not measured at that size.** 1,030 MiB took 2.09 s, for a stall of 2.36, on eight cores and the local store at `5a48fb40`. That makes 8.3 s for 4 GiB there | Processor time. It can use 16 threads | A quicker sort, and threads of its own ([237](237-bounding-the-replay.md)). Dropping acknowledged results in the parallel part is still untried |
| `worst-day`: 8 s | **Not measured at full size.** After 560 s on 20 cores it had not filled its journal | Its 256 writers made 24,000 changes a second, so 20 million need 14 minutes. Why each takes 10 ms is unknown | Two runs, both ended by their time limits. G45 is mended |
| `storm`: 1.5 s, with 2,000 capabilities a client | **Missed:** 1.90 s. It holds the capabilities | The successor's one thread | Above, and 267 |
| No false alarm in an hour of overload | **Not shown.** The only whole hour moved ranks six times | [G533](bug-G533-overload-moves-ranks-of-healthy-holders.md) | [310](310-comparing-holders-with-holders.md) |
| The clients that `hot-file` evicted | Traced | A starved generator ([266](266-judging-by-lost-time.md)) | |
| Chaos keeps bystanders within 250 ms | **Missed:** 370 ms, five times at the start of seed 4703 | Unknown | None |
| [G39](bug-G39-a-handle-waits-for-the-rank-that-it-has-left.md) | **Open.** It costs one takeover | A change that has been sent must wait for that rank's successor | Two. One freed only unsent changes, and the other only a few recent handles (`trial-idle-handles`) |
| G23, G29 and E37 | Partly mended | [Their entries](README.md#bugs) say what remains | |
