# G461. A server that limps keeps its rank, or is given one

State: partly mended

**How it showed.** A holder that stood still for 99% of the time served at 3% of its rate beside an idle standby, and `status` said healthy.

**Cause.** The monitors went only by the time since the last beacon.

**Mend.** They also go by the gaps before it: [231](231-judging-by-service.md).

What is left: pauses of under 350 ms hardly delay a beacon, however little the server runs between them. The case `a_holder_that_limps_in_short_steps_is_replaced` is expected to fail.

**Test.** The cases `a_limping_holder_is_replaced` and `a_limping_standby_is_named_and_passed_over`, and `service.rs` among the monitors' tests.
