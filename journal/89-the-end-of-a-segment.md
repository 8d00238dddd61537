# The end of a segment: how far it may grow, and how its loss is seen

Two tests from outside found that the journal trusted the end of a segment too much. Both are mended in `a236890`.

## A segment with no bound
**Problem.** A segment rolled over when it was full *and its spare was ready*. With one OSD silent for 15 s, the
creation of the spare hung, and the journal went on appending until RADOS refused the object at 128 MiB. The rank was then
lost for good. Only a frame in the last segment can name the next one, and there was no room left for that frame. A successor
even needed two frames, because of a rule that an epoch's first frame never rolls over.

**Options.**
1. *Let the manifest name the next segment,* so that a successor needs no room. That gives the chain two ways to go on, and the
   argument for the fence (`04`) rests on its having one end.
2. *Keep a fixed reserve for successors.* Each holder that starts and cannot make a spare uses some of it, so enough takeovers
   use up any reserve.
3. **Only the frame that rolls over may pass the bound.** It is the last in its segment, so there is only ever one, however many
   holders come and go. This is what we built.

Writers wait when the segment is twice its usual length. Frames that only renew the lease go on until it is three times as long,
which takes about a day, so reads are still served. A backlog is divided into frames at the ends of records, so a caller that ignores the
throttle makes the wait longer and no frame larger. Behind all that, `objects.rs` refuses any write that would take an object past 88 MiB.

**Waiting should be rare too.** An object's name decides its OSDs. So if a creation is not answered in 100 ms, another begins under the next
name, and the first to finish is used. The patience doubles while creations are outstanding, so that a slow store is not flooded.
In the test from outside, the journal now rolls past the silent OSD, and `ls` answers.

**What still waits** is an append to a segment that already lies on the silent OSD. Option 1 would end that, since the holder could
leave the segment by a swap of the manifest. It may be worth its price when a dead OSD's 7 s are attacked. A checkpoint does
not go round an object that hangs either. It has four checkpoints' worth of journal before writers wait, and then `status` says what they wait for.

## A segment that comes back older
**Problem.** A segment was deleted, and restored from an earlier copy, as our own message advised. The copy ended neatly between two
frames and named no next segment, so it looked like the end of the journal. The successor went on from there, 6,000 fsynced files were gone,
and the search for leaks deleted the later segments that held them.

**Options.**
1. *List the pool at every takeover.* This is exact, but costs as much as the pool is large.
2. *Try the next few names.* The code did that for a damaged end, with eight names. Each failed spare uses a name up, and going round a silent OSD uses more.
3. *Name each spare in the manifest before it is used,* and have a successor read those. This is exact too. But a manifest that hangs would then stop the journal
   at its next roll, and every takeover would wait for one more object.
4. **Have each of the two say how far the other had come.** Frames already carried the manifest's version. Now the manifest carries the
   journal's durable position, and is written at each roll and every 30 s. A successor compares them, with no more operations than before.

We chose 4, and use 1 where time does not matter: in `journal verify`, in `abandon-tail`, and when a segment's end is already known to be bad.
That replaces the eight names, and the rule about an epoch's first frame went with them. A holder whose own segment or manifest goes back under it
now reports damage. Before, it took itself for fenced, and its successor accepted the shorter journal.

**What it cannot see.** A takeover accepts a journal that is cut cleanly *after* the last position that the manifest recorded. That is
at most 30 s of the last segment, or more if the manifest could not be written. `journal verify` still sees any later segment.
**What it costs.** An older manifest stops the rank even if it differs only in its list of hot blocks, and there is no command yet to accept an older copy of either.

## The simulator
Its store now has a largest object (16 KiB with the tiny tuning), and can be slow, fill up, hang on one object or on every new segment, and give back an older
copy. `--jobs store-limits` adds those to the usual faults, so the existing seeds draw what they drew. `Breach::UnboundedSegment` puts the old behaviour back, and both a script and the random seeds notice it.
