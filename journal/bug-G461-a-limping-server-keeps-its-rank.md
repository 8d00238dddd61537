# G461. A server that limps keeps its rank, or is given one

State: mended

**How it showed.** A holder that stood still for 99% of the time served at 3% of its rate beside an idle standby, and `status` said healthy.

**Cause.** The monitors went only by the time since the last beacon.

**Mend.** They also go by the gaps before it: [231](231-judging-by-service.md).

**Test.** The cases `a_limping_holder_is_replaced` and `a_limping_standby_is_named_and_passed_over`, and `service.rs` among the monitors' tests.
