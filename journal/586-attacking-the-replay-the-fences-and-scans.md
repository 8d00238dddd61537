# 586. An attack on the replay, the fences' watch, stolen cores, link counts and scans

A model that had written none of these attacked them on real processes, in the tests' builds from `968c2e3c` on. Its scripts ran for 31 minutes by the clock, two or three at a time, on six cores of a very busy machine.
It found [G2720](bug-G2720-unmeasured-stolen-cores-count-as-none.md), and no loss or wrong answer.

## The replay and the bookmark
This is for [524](524-the-bookmark-beside-the-append.md) and [527](527-a-shorter-replay.md). Four jobs on two mounts each kept an exact model of a tree on two ranks. They made, linked, moved, cut, locked and removed files, with extended attributes and four owners.
Segments were 4 KiB to 1 MiB, and most runs held checkpoints back, so that a successor had very many runs to filter. Holders were killed with their standbys, killed again in the replay, or stopped and woken. Sometimes every daemon was killed.

After every third fault, a new mount compared every listing, count and byte with the models. At the end the quota's usage, in all and for each owner, had to equal a walk, both before and after one more cold replay.

| | Runs | Faults | Calls |
|---|---|---|---|
| The local store | 6 | 146 | 177,680 |
| RADOS | 2 | 72 | 69,848 |
| With appends or notes held up for up to 2.5 s before each fault, and `journal verify` and `du` reading that state | 5 | 103 | 80,395 |

The first four runs compared the usage only with itself, and one raised an alarm: it fell by 16 files over the last replay. Deleted files count until they are purged. With a wait for that, every later run agreed with the walk, that seed's too.

## The standby's watch of the fences
This is for [526](526-the-writes-of-a-takeover.md). A holder's appends were held up for 0.35 to 6 s, so that it lived by its fences. It was then left with one node, while another changed files through the successor.
In 63 takeovers, none of the first node's 802,980 looks was stale, and all 9,508 synced files were there.

## Link counts and scans
This is for [G2682](bug-G2682-a-count-lags-after-its-commit.md) and [565](565-pages-of-attributes-ahead-of-a-scan.md). Two nodes scanned trees of hard links, while a third changed, replaced and closed to them what lay ahead. Three nodes linked two popular files from three ranks.
A count had to include every link that had returned, every name that had been seen, and every count that any node had been shown. Holders were killed, stopped or handed over, directories moved, and the scanning mounts were paused.

In 408 faults, none of 1,428,014 scanned files and 279,909 counts was wrong. A closed directory refused its scanner 4,883 times, and never let it in.

## Stolen cores
This is for [534](534-stolen-cores-and-shared-hosts.md). Each server read a `/proc/stat` of its own, while a job synced files. No call failed, and none waited over 60 ms.

| Staged | The rank |
|---|---|
| Only the holder is robbed | Moves once |
| Whoever holds the rank is robbed | Moves once, and not back |
| The standby stops first; or the counters go back to zero | Stays |
| The counter leaps, as after a faulty migration of the machine | Moves once, needlessly. That was left |
| All are robbed, and the standby restarts or fails one reading; or the holder fails one | Was wrong: G2720 |

## The pauses that need lost packets
I also read the mend of [G2602](bug-G2602-pauses-on-saturated-cores.md). I expected it to fail where only the clients send packets again, and not the holder. That was wrong: the holder's acknowledgements come late too, so it times out.
These are `scripts/bad-links` with 300 clients at 600 a second, one run each, side by side:

| The longest wait, s | Before the mend | After |
|---|---|---|
| The link is full only towards the holder | 14.2 | 14.1 |
| Its queue holds 20,000 packets, which take 20 s | 37.4 | 36.8 |
| It stays too small for 150 s, so that the pauses fade and return | 12.5 | 12.4 |

## Not tried
A slot of the bookmark that stays silent through a takeover, a machine whose cores are really stolen, and the fences' watch on RADOS.
