# 361. A holder restarts a journal that has lost its last segment

## The problem
A holder that could not append to its segment stopped. Its memory had the only copy of that segment's records, so stopping lost them ([E1215](bug-E1215-a-holder-drops-a-lost-segment.md)).
On Ceph that is how real damage usually ends, since `mark_unfound_lost delete` makes an object missing.

## The options
| Option | For | Against |
|---|---|---|
| Wait, with the memory, until a repair asks for it | Nothing happens unasked | The rank stands still, so the monitors replace the holder |
| Make the segment again, under its name | The chain stays whole | A successor may have sealed the old one. The new one would not be sealed, and two holders could commit |
| Append to the next segment at once | No pause | No frame names it, so no successor would seal it |
| **Write a checkpoint that begins a new segment, and append only once the manifest has it** | The manifest's guard does the fencing | Changes wait for a checkpoint |

Only the last was built. The others were weighed on paper.

## The argument
A successor seals the manifest, reads it, and seals the chain that it leads to. If it seals first, the holder's swap is refused, and the holder has called nothing durable since the failed append.
The successor then meets the damage, and stops. If the swap comes first, the successor seals the new segment. The fences keep the lease meanwhile, and every successor seals those.

The checkpoint's volume is at least one byte beyond all that was framed. So a standby that had read the old chain to its end still starts afresh.

**A segment that has gone back** is treated as a lost one, unless the bookmark has gone back too. Then the store as a whole is older, its blocks as well, and the right one may yet be brought back. The holder stops for that, as it did.

## What went wrong
A checkpoint that was already written, and waited for the failed append to make it durable, waited for ever, and kept the new one from beginning. The test with random faults found that at its first run.
