# G300. After a takeover, `status` warns of a dead client for ten minutes

State: open

**How it showed.** Two of 14 runs of [an outside check](159-an-outside-check-after-the-stop-and-the-lease.md) were not healthy at their end. Staged, `rank_waiting` still stood after 75 s, and went with `client evict`.

**Cause.** It came with [late evictions](195-evicting-for-somebodys-sake.md). A successor warns of every absent session, and one that nobody waits for now stays for ten minutes. So the alert fires, and a rolling restart that waits for `healthy` waits too.

**Not mended.** The warning should leave out sessions that have been silent for 45 s and owe no replays, as the purge's does. That was not tried.

**Test.** `status_is_healthy_a_minute_after_a_takeover_beside_a_dead_client` is expected to fail.
