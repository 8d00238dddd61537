# 252. A short way for repeated requests

**Problem.** A profile of a warm start of Python gave the mount's own code 30% of its time, with no function above 1%, and 4% to copying futures of up to 4 KB. About 18,000 of its 25,500 requests ask for attributes or an access list that are as they were last time.

**Choice.** `mount/src/ops/repeats.rs` answers those with no future, no `getpgid` and no timer, and gives up before it has changed anything if any workaround applies. Look-ups go the ordinary way: nearly every line of theirs is a workaround, which would have had to be written twice.
