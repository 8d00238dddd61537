# 425. Following the testers' leads

The testers of `938540b6`, which were models, each left leads that they had no time for. These are the ones that could be a loss, a wrong answer or a crash. "Staged" means on real processes at `342b921d`, once unless its entry says otherwise.

## They showed a bug
| Lead | Entry |
|---|---|
| The library's first connection fails for want of descriptors | [C1900](bug-C1900-a-program-short-of-descriptors-is-aborted.md). It was worse than guessed: an abort |
| Ceph prints `inf` | [E1901](bug-E1901-an-infinite-number-in-cephs-map.md) |
| A connection is examined only once a minute | [E1902](bug-E1902-a-spoilt-connection-stays-for-a-minute.md) |
| A listing has one number for two files | [E1903](bug-E1903-a-listing-joins-different-files.md) |
| A killed mount's clients for `.snap` are not evicted with it | F1904. A purge waited 594 s |
| A retired rank's last segment stays, and a snapshot that is removed as it retires leaks | F1802 |
| `restore` leaves no second copy of the map | E1803 |
| A loss of power under the local store | A1806 |
| `lseek` and truncations take just 1 or 2 s, and "the kernel may keep a file's old size" | B241 |
| Two reads hang for 79 s | B1601 |
| An eviction takes a file with no name | A1101 |
| Running programs keep their directory from moving | D1101 |
| Old pages after `PagesRefused` | B1029 |
| A ring's worker keeps a group | C1006 |
| An estate's manifest is damaged | E1223. The scrub now has it read again |
| The mount asks as root in a squashed tree | C1402 |
| A quota counted 192 files for 169, and purges ran over 150 s | Probably F652 and G1327, whose cases show both. Those seeds were not run again |

## They did not
| Lead | What was tried |
|---|---|
| An LMDB writer is cut off, with its data and its lock on two ranks | Staged twice. Paused and evicted, its next commit gave EIO and all others were kept. Able to reach only the data's rank, it was followed by a second node after 46 s, and its next commit failed |
| On a full store, an append through the cache gives short reads, SIGBUS, or ENOSPC from `truncate` | Staged with `O_APPEND` set by `fcntl`. The write returned a short count, all of it could be read and mapped, the truncation worked, and the bytes landed. `RWF_APPEND` was not tried |
| An orphan under a container's first process writes under a lock | Staged. The next holder read its bytes |
| Listings under `.snap` give other inode numbers than `stat` | Staged. They differ only for a snapshot's top, as they do for a mount point |
| A transaction sleeps at a gate whose waiter has gone | Read. It now has an alarm |
| Without `default_permissions`, `access` counts a namespace's capabilities | Not staged. A mount that lets others in now always has that option (H1411) |

## Not tried
- A mount that is out of descriptors during a takeover, a zombie under a foreign `/proc`, `hidepid` and Yama.
- A thread that stood still on Linux 6.1 in a starved emulator, and the planted breach `NoRecall`, which seldom shows.
- The waits of journals 63, 159, 270, 311, 315 and 318, and the trips of 334. They are slow calls, with no sign of a wrong answer.

## The fencing test's failure
`a_resumed_holder_commits_nothing_and_serves_no_stale_read` probably was the test that once failed while another case had used up the machine's process ids. Its message was not kept, so the cause cannot be proved. Both conditions were staged:

| Condition | Runs | Result |
|---|---|---|
| Four at once on one core of an overloaded machine | 60 | All passed |
| A limit of 20 to 220 threads for its user | 40 | 8 passed. 31 failed where a thread, a node or a command could not start. One had not ended after 200 s, and was not traced |

None failed at a check of what the old holder had answered or stored. So a shortage of process ids is enough to fail it, and nothing points to a wrong answer.
