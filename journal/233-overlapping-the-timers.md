# 233. Overlapping the timers of a takeover

**Problem.** When a holder and some nodes fell silent together, a change to what those had cached waited for three timers in a row: 1.1 s for the monitors, 0.53 for the holder's lease and 1.05 for the caches.
The last two were counted from the successor's seal, though the holder had by then been silent for a second.

| Option | |
|---|---|
| Shorter timers | More false takeovers, and more misses of the cache |
| Trust the monitors' word for when the holder died | No promise may rest on that. A holder that they cannot hear may still serve |
| Have the standby seal the fences on a mere doubt | Every pause of half a second would then end a holder's term |
| End a cache's lease with the holder's own | It saves only 0.5 s, and changes every answer |
| **Let the standby see when the lease was last renewed** | **Kept** (`database/src/follower/quiet.rs`) |

A standby already sees each append. A renewal by a fence left no trace, since it sealed the fence with the epoch that it had. It is now a swap, which moves the position. The standby reads the fences every 2 s, and again under its seal.
If neither they nor the journal have changed, the caches are outwaited from when it last saw them change. In any doubt, as after a cold replay, a torn tail or a replaced fence, it counts from the seal as before.

**Reconnect keeps its 0.53 s,** though the holder's lease is provably over too. A successor learns of running programs and of leases on pages only from its clients' hellos, so live ones need that time. It now ends together with the caches.

**What it costs.** Four small reads a second for each standby, eight in a takeover, and a read before each write to a fence. After a silent holder, a live client that takes over 0.5 s to reconnect, and not 1.6, can have a change go past its cache and its pages.
A holder of an earlier build renews without a trace, so the two must not run together.

## Measured
`rankfs bench machines --store rados --silence holder-and-nodes`, as in [the benchmarks](330-benchmark-runs-up-to-5a48fb40.md#whichever-machine-dies). The two builds took turns, and differ by this change alone.

| | Faults in each run | Median, s | Worst, s |
|---|---|---|---|
| Before | 4 | 2.80, 2.88, 2.81 | 2.90, 3.11, 2.89 |
| After | 7 | 2.08, 1.84, 1.78 | 2.17, 2.02, 1.98 |

The timers now come to 1.65 s. The later build's runs had three other clusters beside them, not one, and even a silent monitor then showed waits of 0.2 to 0.6 s, which is the load's own.

**Two of 21 racks cost 7.2 and 8.3 s,** at other ranks too, so the OSD was marked down late. Those runs' logs were not kept. One cause was then found by reading, and shown in the watch's model: a monitor that had been paused with pings open
took its own pause for the OSDs' delay, and allowed them 4 s for the next half minute. That is mended. Twenty racks then cost 1.7 to 3.3 s, but with a debug build and only 40 clients, on four cores at a load near 90. So it may not be the only cause.

## What went wrong
The first script did not notice its planted breach, `UnheededFences`. The standby had happened to look at the fences just before the seal. The script now tries four moments.

300 seeds each of `racks`, `zombies`, `leases` and `store-limits` passed.

## Review
A non-author read this, [236](236-spare-connections-and-map-updates.md) and [237](237-bounding-the-replay.md), and attacked them on real processes for 23 minutes, at a load near 150 (`cases/failures/takeovers.py`, an optimised build).
One mount changed names and appended to a log, and four readers on another checked each answer. There were 42 faults on each store: a holder that was deposed unawares together with the reader, on Ceph also cut from one OSD,
and a silent holder alone, with a monitor, with a standby, with the reader, and after the spare connections had been cut. None of 572,000 reads was stale. A change waited 1.8 s at most, or 2.2 if the standby was silent too.

The rule now has a model, `models/src/last_renewal.rs`. It shows that two reads were trusted which need not be ([G530](bug-G530-a-lease-rests-on-reads-of-a-fence.md)).

The changed tests are as strict. Sixteen operations on fences are eight seals and the eight reads that the rule needs, and the limit on all others is unchanged. The test of 12,000 subscribers keeps its counts.

`rankfs chaos --seed 4703 --seconds 120 --store rados --faults slow-store,pause-osd,limp-holder,kill-osd,cut-from-osd` had twice ended with "still waits for an answer", and did so again on three crowded cores. No call hung.
The faults hold up the `outputs` jobs, of up to 8,000 files, so that each still has thousands to open when all is healed. At 10 to 25 ms each that outlasts the 105 s in which jobs must end. Two had been answered within
the last 25 ms, and the third was storing 170 MB at its first close. On eight idle cores the same run ended 55 s after the healing. The limit was left as it is.
That run still broke the 250 ms for bystanders five times, by 120 ms at most. The three that it showed came before the first fault, as all jobs started.
