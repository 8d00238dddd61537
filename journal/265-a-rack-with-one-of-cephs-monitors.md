# 265. A rack with one of Ceph's monitors in it

**Problem.** A site with three racks has one of Ceph's monitors in each. With that one silent too, a silent OSD cost 14 to 28 s ([235](235-telling-ceph-of-a-silent-osd.md)), against a goal of 5. The benchmark hid it:
its Ceph had one monitor that never failed, and the timers of `fast-failover.conf`, which `init` does not set. A local cluster with racks now has three monitors and Ceph's own timers, and gets only what `prepare-ceph` gives a site.

## Where the time goes
By the logs of one fault, with a lease and an election timeout of 1 s each:

| At, s | |
|---|---|
| 0.85 | Our monitors ask for the OSD to be marked down. The order waits at a living monitor of Ceph's |
| 1.9 | Ceph's monitors have missed two leases, and call an election |
| 2.9 | It ends, by its timeout, since one never votes |
| 3.0 | The OSD is down. Only now can the rank map be written, which is in the store |
| 3.6 | The successors are active, after 0.5 s of `reconnect` for the dead nodes |

So it takes three things. Ceph's monitors get a short lease and election. The OSDs, and each of our processes, leave a silent monitor within that time. Ours ask every 1.2 s, which is 10,000 keepalives a second from 12,000 nodes.
And the wait for dead nodes' caches must not come on top.

## Frames say when they were sent
[233](233-overlapping-the-timers.md) counts that wait from when the standby saw the journal's last frame. But here it sees that only once the OSD is down, which adds 1.05 s.

| Option | |
|---|---|
| Go by when the witness last heard the holder | No proof: a holder renews without it |
| Bound the time by the number of unseen frames | A holder may pause between any two |
| **Each frame carries the time on its holder's clock** | Kept. A frame was sent no longer after the standby saw an earlier one than the two are apart. It costs about nine bytes for each append |

`models/src/last_renewal.rs` has the rule. In the simulator a change is then answered within 0.9 s of the store's return.

## Not chosen
- Keeping the rank map outside the store would not help, since a successor must seal the journal there.
- A shorter lease would make a monitor of Ceph's that stalls for under 2 s cause an election, which holds up every user's changes of maps.

## Measured
`rankfs bench machines --store rados --silence rack --faults 6 --seconds 3 --calm 1`, optimised without LTO, on eight cores of their own, which its load nearly fills. The longest wait of a live job:

| | Active after, s | Waits, s |
|---|---|---|
| An election timeout of 1 s; our processes leave a monitor after 2 to 3 s | 3.6 to 3.9 | 5.02, 4.09, 4.14, 4.77, 3.95, 5.14 |
| 0.5 s, and 1.2 to 2.4 s | 3.1 to 3.5 | 3.58, 3.51, 3.43, 3.63, 4.87, 4.59 |
| That, with [268](268-serving-names-before-the-hellos.md), and ten faults | 2.7 to 3.6 | 3.09, 3.18, 4.59, 3.40, 4.88, 3.14, 3.08, 3.11, 4.67, 3.15 |

The second of those runs also silenced an OSD six times, for 1.53 to 1.82 s. The third did so ten times, for 1.13 to 2.18 s and once 27.1 ([G532](bug-G532-an-osd-that-fails-just-after-its-start-costs-27-s.md)). A time limit ended it before its audit.
Its load had fallen behind, so it is likely that the two over 2 s were arrears.

**The three slow racks had a cold successor,** though each rank had a warm standby elsewhere. The monitors decide within 0.1 s of the store's return, and by the code a standby is unfit until it has had its own first answer.
Standbys' states are not logged, so that is not proved. A cold one that has only just recovered now waits for a warm one that still falters, which is 2.5 s at most (`monitor/src/plan/service.rs`).
