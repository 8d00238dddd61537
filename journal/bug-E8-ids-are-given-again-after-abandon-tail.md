# E8. After `abandon-tail`, block ids are given again

State: mended

**How it showed.** The abandoned tail had reserved block ids, under which blocks were stored. New files got the same ids, and
could not be written.

**Cause.** The counters went back with the journal, those of inodes and sessions too.

**Mend.** The first record after the loss moves each counter past all that so many bytes could have issued. Until that record is
durable, each frame's label carries the number of bytes that were abandoned, so a holder that dies just after the cut leaves the
duty to its successor.

**Test.** `after_an_abandoned_tail_no_session_lives_on_and_no_number_is_given_again` in `crates/sim/tests/sim/lost_history.rs`,
and `an_abandoned_tail_is_remembered_until_a_record_follows_it` in `crates/database/tests/database/damage.rs`.
The case now passes `--any-length`, and fails if the tail is not abandoned. Otherwise it would pass by the refusal of E7 alone.

**Cost.** One byte in each frame. Blocks that sessions had reserved, or stored under lost ids, are never freed.

**Review.** The changed case fails when the record that follows the loss is left out. The jumps fit the counters, even for a whole segment. The simulator's test needed its standby to lag by one append, which it did by luck. Now the test waits for such an append.
