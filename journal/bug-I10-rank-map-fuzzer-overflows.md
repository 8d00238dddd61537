# I10. The fuzzer of the rank map panics, by an overflow

State: mended

**How it showed.** Within 90 s it made a map with a sound checksum and the highest version, and the monitor overflowed when it
counted on.

**Cause.** A stored map's counters had no bound.

**Mend.** A map whose versions or epochs are past half of their range is malformed, whether it comes from the store or from a
server.

**Test.** `a_counter_that_is_about_to_overflow_is_refused` in `crates/monitor/src/record.rs`.

**Cost.** None.
