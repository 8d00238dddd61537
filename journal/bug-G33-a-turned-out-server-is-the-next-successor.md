# G33. A server that clients have turned out is the next successor

State: mended

**How it showed.** In a review of [G24](bug-G24-a-rank-moves-every-ten-minutes.md). No client reached a holder, so it was replaced. Twelve minutes later its successor died, and it got the rank back, beside another warm standby. Its clients had to turn it out again.

**Cause.** After ten minutes its history no longer counted at all.

**Mend.** Of standbys that are equally warm, the one that clients have turned out least often is chosen. A warm one still comes before a cold one, since its path may long have been mended.

**Test.** `unreachable::a_server_that_clients_turned_out_long_ago_is_passed_over_for_one_that_is_as_warm` in the simulator.

**Cost.** None known.

**Review.** The test passed without the mend, since the server that was turned out had the last name, and names break the tie. Now several servers take that part in turn, and it fails without the mend.

**Review.** A second reviewer read the new test. Its first turn is the old test unchanged, with the same limit, and it adds two, so it is stricter.
