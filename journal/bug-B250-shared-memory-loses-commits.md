# B250. LMDB, and SQLite in WAL mode, lose commits between nodes

State: a limit of FUSE

**How it showed.** Two nodes committed to one LMDB strictly in turn, and 9 of 20 commits vanished. SQLite gave "disk I/O error" and "malformed".

**Cause.** Both share memory through a mapped file, which is coherent on one node only.

**Mend.** While one node changes that memory, another is refused the lock by which it would join or write (`mount/src/ops/shared_memory.rs`, [journal 178](178-shared-memory-across-nodes.md)).

**Test.** `cases/mappings/shared_memory.py`. Before the mend, five of its first ten cases failed, one of them by hanging. The race of SQLite's writers passed in that run, and the other four guard what must go on working. `sqlite_wal_jobs_come_and_go` failed 3 of 3 runs, and none of 3 while its store was on a busy disk.
The scripts that first showed this counted any error as a fault. These cases allow the refusal, and demand that every commit which succeeded is kept.

**Cost.** LMDB cannot be open on two nodes even to read, unless with `MDB_NOLOCK`. A WAL database cannot be written while another node has it open.

**Berkeley DB.** An opening of `__db.NNN` for reading and writing now holds a shared `flock`, and is refused after 2 s if another node has one (`mount/src/ops/shared_memory/regions.rs`). `berkeley_dbs_regions_are_for_one_node_at_a_time` fails on `938540b6`. It opens such a file as Berkeley DB does, and does not run that library.
Other programs that share memory through a file cannot be recognised: they send the same requests as nodes that fill separate slices of one array.

**Review.** A tester, which is a model, got round the rule for Berkeley DB: `DB_RECOVER` on the refused node replaces the region files, and 11 of 21 commits were kept.

**`DB_RECOVER`.** The removal of a region now takes the same lock, and is refused like an opening. An opener looks afterwards whether its region still has a name. So `rm` of an environment gives ETXTBSY on other nodes while it is in use, or for 45 s after its node's death.
`cases/mappings/berkeley_db.py` runs the library itself. A lock on the directory alone would have refused the second node too, but only after it had removed the first node's regions.
A tester, which is a model, then renamed a region away. That is refused too (`a_refused_node_cannot_rename_berkeley_dbs_regions_away`). Renaming another file over one is not, and the library never does so.

**Why the rest cannot be mended.** Two nodes that each add one to a mapped counter send the same requests as two that each store the same result once: a read of the page, and its write-back. Loads, stores and futexes reach no mount.
So a rule that refuses the first refuses nodes that fill one array, which is promised to work. `an_unknown_program_loses_counts_in_shared_memory` is expected to fail.

[431](431-a-second-look-at-the-proofs.md) checks the proof.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
