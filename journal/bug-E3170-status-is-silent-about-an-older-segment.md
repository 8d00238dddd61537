# E3170. `status` is silent about a lost segment that only a successor would read

State: open

**Found by.** A tester, which was a model: see [576](576-a-record-of-the-last-code.md).

**How it showed.** A segment of the journal, before the last and after the checkpoint, was removed. `status` stayed healthy, and the rank did not start after the next takeover with no warm standby. `check` names the segment, and a repair loses nothing while the holder lives.

**Cause.** A holder never reads its journal again. It scrubs only tables.

**Mend.** None was built. The holder's routine listing could notice it, and order a checkpoint, but that comes seldom, and most segments are trimmed sooner.

**Test.** The case of E3170, which is expected to fail.
