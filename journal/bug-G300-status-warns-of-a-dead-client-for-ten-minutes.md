# G300. After a takeover, `status` warns of a dead client for ten minutes

State: mended

**How it showed.** Two of 14 runs of [an outside check](159-an-outside-check-after-the-stop-and-the-lease.md) were not healthy at their end. Staged, `rank_waiting` still stood after 75 s, and went with `client evict`.

**Cause.** It came with [late evictions](195-evicting-for-somebodys-sake.md). A successor warns of every absent session, and one that nobody waits for now stays for ten minutes. So the alert fires, and a rolling restart that waits for `healthy` waits too.

**Mend.** The warning leaves out sessions that have been silent for 45 s. Such a one is evicted as soon as anybody needs what it holds, so nobody waits for it.

**Test.** `status_is_healthy_a_minute_after_a_takeover_beside_a_dead_client`, which fails without it.
