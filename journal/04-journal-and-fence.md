# The journal and its fence

**Problem.** A deposed holder must commit nothing, though any write may land late, or land after it was retried.
The store guards one object at a time, and a journal is many objects.

**Shape.** One append is one frame, and one is in flight at a time: four in flight gained only half as much again on
RADOS, and would bring holes. A frame that names the next segment is the last in its own, so the chain has one end.
The next segment is created ahead of need and named by an ordinary frame, so rolling over costs no round trip.
A takeover is tailing with a seal before each read. The manifest is sealed and read *at the same time* as the tail,
not before it as the starting design says: a warm takeover is five store operations, three deep, and a test counts them.

**Holes in the starting design.**
- *A retried creation resurrects a segment.* "Names are never reused" is not enough. If the first try at creating a
  segment is still in flight when a successor trims that segment, it brings it back empty, at the old epoch, and a
  zombie's append to it succeeds. So a segment's name gets one try, and is abandoned after an unknown outcome.
  Found on paper; a test fails if the retry is put back.
- *A handover does not end every lease.* A holder that hands over within half a second of its own takeover passes on its
  predecessor's. The frame now says whether that one was outwaited. Found by the model test.
- *A successor can read frames from its own future,* if a later one seals and writes between its seal and its read.
  It then became ready, though it could never append. Now it halts. Found by the model test.
- *A lost manifest looks like a new rank,* and listing is forbidden in a takeover. So formatting leaves a second object.

**A torn tail.** A last frame that the store committed only part of is cut with a warning, if no later segment holds
anything. The store cannot truncate, so the successor's first frame declares the rubble void. At first a last frame with
a wrong checksum was cut too, which could lose a safe change; `55` has the mend.

**Garbage.** What a stored manifest has dropped is deleted at once. Leaks (a spare segment for each takeover, a killed
compaction's output) are found by listing, 30 s after a takeover or a failed job and then every 10 minutes. A deposed
holder may do that too: what it does not need from its own epoch or an earlier one, nobody can come to need.

**How it is tested** (`crates/database/tests`). A store that holds each operation until the test picks its fate: done,
done but unanswered, late, or full. Every step checks that no acknowledged record is missing from any successor, and
that leases do not overlap. There is a crash after each of 400 writes, and a zombie released at each step of a takeover.
Of three planted bugs (retrying a creation, publishing a checkpoint before its records are durable, deleting what only
the stored manifest still names), the tests missed the third until one was added for it.
