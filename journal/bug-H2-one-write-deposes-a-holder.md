# H2. One write of 160 kB deposes a holder

State: mended

**How it showed.** A confined credential sent 512 holes over each of 32 chunks, all to go beneath 128 earlier changes there. The holder hung for long enough to be replaced.

**Cause.** Each extent was cut by each range, into two million pieces that no budget counted. A compaction did the same.

**Mend.** An extent now gives only the parts that no later one covers, so the pieces grow with the sum of the two lists and not with their product (`outside`, in `namespace/src/changes/write.rs`). They are counted too: a write with too many is refused
as too big, and its client sends it in parts. A compaction must give what it read in order. Apart from that, a server whose machine does not end a turn for 30 s now exits, wherever it hangs.

**Test.** `extents_that_overlap_are_cut_into_no_more_pieces_than_one_would_be`, and the watchdog's `a_machine_that_never_ends_its_turn_is_noticed`.

**Cost.** Not measured.

**Review.** With the old cutting put back, the first test failed. The hostile client now sends this shape, and `rankfs chaos hostile --seed 1` then hung a holder within a minute. With the mend the same run had no takeover.
The watchdog's test did not show that a daemon uses it, and a monitor did not. Now both exit, and `quarantine::a_server_or_a_monitor_that_hangs_over_a_message_exits` shows that on real processes.
