# Migration is many small transactions, not a copy and a freeze

**Problem.** The starting design copies a subtree in the background and freezes it for the last delta, with a deadline.
That needs a second mechanism beside transactions: a record of what changed during the copy, over a subtree whose shape
renames keep changing, and a way to discard half a copy. And a subtree that is busy enough to be worth moving may never
have a small last delta.

**Options** (on paper).
1. Copy and freeze, as above. Ownership changes at one instant.
2. Move a directory at a time, top down, each step an ordinary transaction over at most 1,024 names. The namespace already
   allows any directory, and any file, to be on another rank than its parent, so every state in between is a legal one.

**Choice: 2,** in about 100 lines (`chores/export.rs`). The intent is a row, so a successor carries on by looking.
A directory of more names than that is copied in pieces; meanwhile a change to a name that is already copied is written
on both ranks, by the same transaction code as any other.

**What it costs.** A migration is atomic per step, and runs to its end through any crash, but it cannot be rolled back
and is visible in `rankfs status` as a subtree on two ranks for a while. Changes in the copied part of a large directory
get safe replies only until it has moved.

A step was 256 names at first, and 64 directories moved at a time: [43](43-moving-out-of-an-overload.md) says why that changed.

**A wrong guess.** The first sketch had a participant answer "finished" at once to a commit that it did not remember. A
deposed holder of that rank would say so too, the coordinator would forget its decision, and the real holder would then be
told "abort". The answer now follows a record of its own, which a deposed holder cannot make durable.
