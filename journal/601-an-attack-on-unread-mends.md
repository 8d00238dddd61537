# 601. An attack on mends that nobody else had tried

A model that had written none of them ran scripts against them on real processes, with debug builds on three cores of a crowded machine. The scripts ran for about 32 minutes by the clock, often two to four at once, and 5 of those on the older build. Over half of that went to changes of rights, which also tried that model's own mends of C2521 and C2760.

| Mend | What was done | Outcome |
|---|---|---|
| C2520 | One node changed a directory's mode, owner and list at random. On another, beside five busy processes, four ordinary users made one of 15 calls at once, and the same on ext4 | On `968c2e3c` no walk got through, but 5 of 10,262 other calls went by old rights. Now none of 22,536 did, by default, with `-o noacl` and through `mount --replace`. Under a cover some still do |
| The same for files and pipes | Six calls | [C2760](bug-C2760-an-old-mode-judges-a-file-with-no-look-up.md). None of 11,247 since its mend |
| The hidden group | The same with `-o hide_groups`, and pauses in which it can be hidden | None of 377 differed. The script did not check that it had been hidden |
| C2683 | 51 new mounts, whose first walks met a paused rank, were remounted | None was refused |
| B2423 | A user ran 1,200 programs at once, among 1,500. Another node tried to write 600, through a takeover and a replacement | Just those that ran were refused |
| B2443 | 3,000 open files, of which 100 were mapped and stored to | The helper had 34 threads at most, and all stores arrived. Seeing them all took 30 to 44 s, at a load of 160 |
| C2445 | An outsider tried 11 calls on an insider's descriptors | It could only read. A read beyond the kernel's size is refused |
| C2446 | 1,032 moves between closed parents, while the helper was killed or stopped | `..` was always ext4's |
| C2841 | 4,557 such moves, each just after a look-up of the job's own path | No difference. But `968c2e3c` showed none either, so the script does not stage that bug |
| E2500 | Eight holders were frozen with reads waiting, while all files were rewritten | No log spoke of damage. Whether a pack went in time was not checked |
| The pollers' cgroup | Two callers beside bursts of loops, while the helper was killed and restarted | In 578,000 calls only pollers were idle, bound or in the group. The longest call took 0.88 s at a load of 160 |

**The attack's best find was in its author's own work.** The first mend of C2521 passed its case, and made covered directories far worse. [Its entry](bug-C2521-an-old-mode-refuses-a-walk.md) has that.

## The changes to backups
The mends of A2780 to A2786, E2784 and F2787 were read, and four scripts run.
- Left-out files of seven shapes were moved, cut, linked and put in a snapshot before a repair. Each gave its bytes or EIO, and none gave zeros.
- A restore and its undoing kept all later files, with every dispensable object unreadable.
- Seven diffs of random changes on two ranks were the same as `968c2e3c`'s.
- A `last-restore` that is no number is refused by name. Only its owner could read that file, which has been mended.

Two things may puzzle. Once a left-out file has been removed, the next repair reports a loss in the snapshot `restored`. And `check` points to `repair`, which says that nothing needs it.
