# C1003. Reads under `.snap` use up a mount's descriptors, and other jobs then lose data

State: mended

**How it showed.** With `ulimit -n 1024`, 16 ranks and 64 snapshots, one user ran `cat */.snap/*/f`. Meanwhile an append covered a synced line, a job worked under another node's lock, and a group's member got EACCES.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/reading-snapshots-uses-up-a-mounts-descriptors.py`.

**Cause.** Each snapshot has a client with its own connections, and they had no bound. EMFILE from `/proc` then read as "gone" or "none".

**Mend.** Those clients get a third of the limit. The idlest is closed for the next, and if all have open files for 10 s the call gives ENOMEM (`mount/src/past/clients.rs`). A shortage is now unknown, so groups and directories' locks wait for its end, and a write takes the safe way ([340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `reading_many_snapshots_leaves_a_mount_its_descriptors` and `a_mount_without_descriptors_waits_or_refuses`. Both fail on `938540b6`.

**Cost.** A job that goes round more snapshots than fit connects anew for each. Not measured.
