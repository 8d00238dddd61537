# C3023. A `chmod` hides a program's use from other nodes

State: partly mended

**Found by** two testers, which are models.

**How it showed.** A file that was synced and then made executable started on another node, while its writer had it open. That writer's next write was dropped, with ETXTBSY at its `close`. And a running program that had lost its execute bits could be opened for writing.

**Cause.** The writer's hidden lock went by the mode at the opening or at a commit.

**Mend.** A client that has a file open for writing takes that lock before it makes the file executable. A program that loses its execute bits while anybody has the lock to run it gets a mark in its core, from level 3 on, and an opening for writing goes by that too.

**What stays open** is a `chmod` by another node than the writer's. No rank knows that the file is open. A lock for every opening was built once, and cost a write 46 s after a takeover ([484](484-storers-stay-as-they-are.md)). A census of writers at each `chmod +x` would ask every client, and wait for a dead one. The writer's next commit is still refused beside a run, so no running program changes.

**Test.** `cases/locks/program_modes.py`. The first two cases fail on `425f5d2b`, and the third is expected to fail.

**Cost.** One request for each `fchmod` that makes an open output executable, as `install` and `cp -p` do.
