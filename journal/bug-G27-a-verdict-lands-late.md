# G27. A verdict can land long after the holder is back

State: no mend is possible

**How it showed.** A holder paused, and the store stalled just as the leading monitor wrote its verdict. The holder came back, and lost its rank when the store did. No answer was wrong, and nobody was evicted.

**Cause.** Some write decides a takeover, and its sender cannot recall it or know how long it will take. Take the run in which that write is prompt and the holder stays silent, which must end in a takeover. Until the write is sent, the run in which it is held up and the holder returns looks just the same to the sender.
The store's guards have no time in them, and one that had would be checked before the write's own last delay.

**Mend.** The leader writes only straight after the store has answered it, which leaves a gap of one trip. [Journal 08](08-telling-dead-from-slow.md) has six ways round that were thought through.

**Test.** `false_alarms::a_stall_makes_a_deposal_late_only_if_it_begins_between_the_look_and_the_swap` in `monitor` stages it at 400 moments, of which one is late. `a_stall_never_makes_a_deposal_late`, in `crates/monitor/tests/monitors/false_alarms.rs`, is expected to fail.

**Review.** Somebody else checked the argument, and looked for a way in which the returning holder could cancel the verdict. Its write would queue behind the verdict in the same stall, so the argument holds.

**Cost.** None for what is left, since nothing was changed for it.
