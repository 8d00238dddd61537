# E18. `abandon-tail` undoes locks under living sessions

State: mended

**How it showed.** A lock and an unlock were in the abandoned tail. Their mount lived on and wrote under a lock that another node
then had too.

**Cause.** Sessions outlived a loss that they knew nothing of.

**Mend.** The first record after the loss expels every session of the rank, in the same edit that moves the counters
([E8](bug-E8-ids-are-given-again-after-abandon-tail.md)). They are evicted in the usual way, so their locks end and their clients
are told.

**Test.** `after_an_abandoned_tail_no_session_lives_on_and_no_number_is_given_again` in `crates/sim/tests/sim/lost_history.rs`.
The case now passes `--any-length`, and fails if the tail is not abandoned. Otherwise it would pass by the refusal of E7 alone.

**Cost.** Every client of the rank loses its locks there, and its changes that were not yet safe.

**Review.** The changed case fails when the record that follows the loss is left out.
