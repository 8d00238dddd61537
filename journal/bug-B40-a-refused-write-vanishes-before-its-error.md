# B40. On a full store, a write vanishes from its own mount before its writer is told

State: open

**How it showed.** In seed 154012 of [journal 154](154-an-outside-check-after-the-first-mends.md), on a full Ceph, a `write` of 55,501 bytes succeeded. The mount logged their loss 60 ms later. Three reads and a `stat` on that mount then showed the file without them,
and the writer's next steps succeeded, among them a `close` of another descriptor of the file. Its first error was ENOSPC from an `fsync`, 0.9 s after the write. Nothing that had been synced was lost.

**Cause.** A write is accepted before the store has room for it, and is dropped when the store refuses it. Readers get no error for that. It was not traced further, and whether the mends brought it is not known.

**Mend.** None yet. On a store that may be full, trust only what an `fsync` has confirmed.

**Test.** The case `accepted_write_vanishes_before_any_error`, which is expected to fail.
