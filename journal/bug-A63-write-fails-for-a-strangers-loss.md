# A63. On a mount that waits at each change, a write fails for a stranger's loss, and lands

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), which fails strangers too, and for good. The case now demands that, and that nothing is shown or changed in silence. What follows is how it was mended before that.

**How it showed.** On a mount with no loop device, an eviction lost one job's `mkdir`. Another job's append then gave EIO although its record was in the log, so a second try would have put it there twice. A truncation did the same.

**Cause.** The mend of [A14](bug-A14-umount-does-not-wait.md) ended each write with an `fsync`. That reports its rank's losses to whoever comes first, and waits for its job's changes at other ranks too.

**Mend.** Such a write waits only for its own file, and fails only if its own descriptor has lost bytes (`save_by` in `client/src/file/opening.rs`). A change of attributes fails only for a loss that came while it ran.

**Test.** The case `write_without_a_loop_device_fails_for_a_strangers_loss`.

**Cost.** One more message to the rank for each such write; not measured.

**Review.** On such a mount, with a `mkdir` of the same process group waiting for a stalled rank, an append, a truncation, `fallocate`, `chmod`, a rename, a sync and a removal on the other rank all went on.
