# A1107. An unmount during an outage stops the freeing of deleted files

State: mended

**Found by.** A model that recorded calls under faults, on real processes: `record/unmount-in-an-outage-stops-all-freeing.py`.

**How it showed.** An idle mount was unmounted while a rank was down for 8 s. A file that was deleted afterwards still counted in its quota 90 s later.

**Cause.** A closing client gave up its goodbye after 3 s. The rank took the session for a silent node's, and every census waited for its eviction.

**Mend.** A client whose goodbye is overdue tells the monitors. They pass it on to the rank's next holder, which believes it only of a session with the same credential (`monitor/src/goodbyes.rs`).
To make the unmount wait would hang a node's shutdown on any rank that is down. To leave a process behind would not help a library's program.

**Cost.** None without a fault. The monitors keep goodbyes in memory, 262,144 at most. A client that reaches no monitor either is a silent node, as before. So it is if all those that it told restart during the outage.

**Test.** `a_goodbye_reaches_a_rank_that_comes_back_long_after_its_client_has_gone`, and the case of [F652](bug-F652-snap-leaves-sessions-behind.md).
