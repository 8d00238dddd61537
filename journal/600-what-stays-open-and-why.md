# 600. Each open loss, hole and wrong answer, and why it stays

**Problem.** The known issues still had wrong answers with a mend that nobody had tried. A model that had written none of that code went through them.

## Mended
| Bug | The rule | Its price |
|---|---|---|
| [C2521](bug-C2521-an-old-mode-refuses-a-walk.md), [C2760](bug-C2760-an-old-mode-judges-a-file-with-no-look-up.md) | After new rights, the helper asks twice before a check is answered | With changes every few milliseconds, 4 of 5,462 calls took over a second, against none of 10,262 before. That was not traced |
| [C2681](bug-C2681-a-hidden-group-shows.md) | A group is hidden only with `-o hide_groups` | A stranger's `stat` four levels down takes 10 trips, and not 6 |
| [B2424](bug-B2424-a-script-becomes-half-a-program-as-it-starts.md) | A script's first read goes round the cache | 500 starts took 6 trips each and 2 queries in all, as before |
| [C2342](bug-C2342-a-first-write-from-exits-flush-hangs.md), most of [A108](bug-A108-exit-while-librados-starts.md) | librados never starts once `exit` has begun | A first large write in an exit handler goes by the helper |
| Most of [H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md) | A bind that cannot follow leaves a refusal | That container cannot write by the file's other names |
| Part of [H1520](bug-H1520-a-revoked-monitor-is-trusted.md) | `status` and orders read the revocations | A login to Ceph, and 1 s while the data pool is silent |

## No mend is known
Rows with "now" were worked on here. For the others the earlier arguments were read again, and nothing was built.

| Bug | Tried | Why it stays |
|---|---|---|
| B5, B88 | An absurd size, and `writeback_cache`, on paper ([431](431-a-second-look-at-the-proofs.md)) | An append by flag sends a plain write's request |
| B12 | Waiting for a stalled appender, which hung. Larger requests, which end it with the packages' setting | A first part must be committed when it comes, since it may be the last |
| B24 | Failing `msync`, which failed sound programs. Evicting storers ([484](484-storers-stay-as-they-are.md)), which stopped nodes that had only read | No request tells of a store |
| B44, with B21 | Recalls of ranges, which left only the changed pages and whole recalls | Nothing shows that a page is pinned, and the kernel drops all pages for a smaller size |
| B250 | Owning pages, on paper | Loads and stores reach no mount |
| A140 | A history of commits | Any history has a bound |
| C14, C1030 | The helper holding the lock, on paper. `FUSE_AUTO_INVAL_DATA` | The kernel grants a directory's lock alone |
| DuckDB | Nothing | It reads before it locks, and races on any file system. It has no case here |
| A1014 | `FUSE_AUTO_INVAL_DATA`, which lost data | No process is left to drop the pages |
| A1103, a late first answer | Holding readers up, which was undone | A slow mount and a dead one send the same messages |
| H23, H1751 | See their entries | Two promises meet, and a client writes to the data pool by itself |
| H1415 | Now: the refusal. Before: following any name | A rename with the removal of an unseen link leaves the rows of a plain removal |
| H1520, a silent pool | Requiring a second monitor, on paper | Names must be served while the pool is out |
| B6, B380, B45, B310, and the limits on names and times | [479](479-checking-the-proofs-about-pages.md), [489](489-checking-the-proofs-about-names.md) | The kernel acts before any request, or without one |
| B13 | Now: staged, for a detached mount's mapping | The look that would find the file waits for the fault that waits for it |
| C2521, covered or detached | Now: the helper's walk | It has no path. 7 of 9,921 calls there were judged by old rights, against 10 of 10,828 before. `access` said yes in three |
| A108, an exit on another thread | Now: a handler as soon as librados is loaded | librados registers later ones, which run first |
| B29, B30, A37 | See their entries | Only a living process can end a connection, and a write-back cannot be killed |

## A mend is left, and was not built
So the aim, that none is left to try, is missed for these.

| Bug | The mend | Why not |
|---|---|---|
| H1520, the C library | A go-between that is cloned with no exit signal | It would share the program's memory. The library's own connection was built now, and crashed programs |
| A1103, a new name | Confirm it if somebody has looked ([508](508-confirming-only-what-was-looked-at.md)) | It would put a question into creations in shared directories, for a name that replaces nothing |
| A1103, counts across ranks | Bar readers of counts while a transaction is asked about | It changes the rank's locks, and needs the model and many seeds |
| A2373 | Note each name before it leaves the staging directory | It needs a new stored record |
| B44, a move between ranks | Keep the pages if the version is the same, as after a takeover | It changes the lease's protocol |
| B5, B88, C1030 | A lease on the file's end, and direct openings beside an open directory | Each only narrows its bug |

## Cases for open bugs
Each id in the known issues was compared with the cases and the Rust tests that are expected to fail. B13, B2541, C640, A2373, A108 and C2521, and new rests of H1415 and H1520, got one. C640's passes without the limit, so it shows the limit and not the load.
C84's rest needs a process whose mappings take over 2 s to read, and has none. Nor have B63's own rest, G2600 and I13. B21 has no rest but B44's.

## The studies' scripts
The 21 scripts for wrong answers and tools ran on an early build of these mends and on `94cc8a2f`. Both times 20 passed. The other needs a writable overlay, which [is refused](487-refusing-what-cannot-be-kept.md). Ordinary work on four mounts, with HDF5, SQLite and `numpy.memmap`, passed both times too.
