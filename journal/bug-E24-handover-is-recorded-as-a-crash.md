# E24. A handover is recorded as a crash

State: mended

**How it showed.** `takeover::local::a_rolling_restart` failed once on a busy machine. A holder had handed its rank over and exited
2 ms later, and the monitors recorded that it had closed its connections. Nothing was lost.

**Cause.** A server counted as stopped as soon as it had queued the beacon that tells of its handover. Nothing made the process wait
until that had been sent and read.

**Mend.** It stays until the monitors' orders have taken the rank from it, or for 1 s (`rank/src/server/mod.rs`). With no monitor it
exits at once, as before.

**Test.** `a_stopping_holder_serves_until_it_is_told_to_hand_over` in `crates/rank/tests/server/main.rs`. It used to demand the exit
that was too early. It now forbids that, and demands the exit as soon as a successor is named.
`a_holder_that_has_handed_over_stops_though_it_hears_of_no_successor` has the bound.

**Cost.** A holder that has no successor takes 1 s longer to stop. `rankfs down` does not, since it stops the monitors first.

**Review.** On a very busy machine, under two writers, holders were asked to stop ten times and killed five times. Each stop was recorded as a handover, and each kill as an exit.
