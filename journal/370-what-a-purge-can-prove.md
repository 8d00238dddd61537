# 370. What a purge can prove

**The problem.** `find --unused-for 30d --delete` took "no read is on record" for "nobody has read it". Testers, which were models, kept finding reads that were not on record. So we listed every way.

| A use goes unrecorded if | Now |
|---|---|
| Its node dies, is cut off or unmounts before the note is stored | The read waits, if the file looks a day old. Otherwise the rank allows for a day |
| The holder dies before the note is durable | The answer waits for that, and the client sends it again |
| The store is full | Notes are stored, like any change of times. If even removals have no room, 16,384 still are, and after those every file is spared |
| The note waits ten minutes, or is the 65,537th | It is kept, and further readers wait |
| A limited credential's note lacks its token | It has one |
| Its client has missed the news of another's read, and so names the wrong old time | The rank takes it all the same, unless something was set after the read |
| It is the second read within a day | A read counts until a day after the time of access |
| The file has several names, and its reader is between two notes | The client claims it in the census until it has looked |
| The kernel serves an open file from its pages | Each hour counts, and the last close. The hourly timer used to start only with a client's first note |
| The file is sealed | All its names are spared, and it counts as read when its tree is removed |
| It is a symlink | It is spared |
| It came after the scan, and its client has left or forgotten | The rank allows for a day |
| It was at an import's source | A second import brings the time. A listing's files count as just read |
| The file is only bound, or held by `O_PATH` | [Open](bug-A1328-a-purge-takes-a-file-that-is-only-bound.md) |
| `noatime`, `O_NOATIME`, or a restore from an earlier backup | As asked for |

## A node that dies
| Option | Why not, or why |
|---|---|
| Refuse to purge while a note may be waiting | Nobody knows that of a dead node |
| Spare every directory in which a lost session had a read grant | A session that roams has one everywhere. Among 12,000 nodes one dies each day, so nothing would ever be purged |
| Every read that moves a time waits | Each first read of a new file would wait for the journal, and that is most of a pipeline |
| Always add a day to the age | It does not help: a lost note of a month-old file is a month out. And `--unused-for 1h` would find nothing for a day |
| **Only a read of a file that looks a day old waits** | Chosen. Stored times are then never over a day behind. The rank adds that day only if a client has left within the time in question, so a quiet cluster stays exact |

Only the last was built. The rank keeps one time in its ledger, that of the last departure.

**A wrong guess.** The first version compared that time with the scan's, which is by another machine's clock. The simulator's clocks differ, and it lost a file at once. A batch now says when it was sent, and the rank allows for being behind.

**Not covered.** A program of the C library that has nothing open, and leaves a rank that is being drained, is on record only there. A file that it used can then go up to a day early.

## Cost
2,000 files of 1,000 bytes, 90 days old, on the local store. Debug builds of `938540b6` and of the mended code ran in turn, on four cores of a busy machine. The second has other mends too.

| | Before, in s | After |
|---|---|---|
| Reading them one by one, for the first time that day | 1.72, 1.53, 1.27 | 6.29, 6.01, 7.44 |
| Reading them again | 0.32, 0.38, 0.32 | 0.59, 0.41, 0.49 |
| Importing them | 0.48, 0.36, 0.31 | 0.57, 0.43, 0.51 |
| Importing new versions of them all ([A1307](bug-A1307-an-import-replaces-an-open-file.md)) | 0.69, 0.42, 0.46 | 0.68, 0.52, 0.62 |

So the day's first reader of an old file, on whichever node, waits for one append: 2 to 3 ms here. It was not measured on RADOS. That read also waits while the file's rank or the store is down. Sealed trees pay nothing.

With these mends, `examples/variant-calling/through-faults` ran once on the local store. All 1,279 variants were as on a local disk, through 195 killed holders and an eviction with a loss, for which the health check had 5 jobs run again.
