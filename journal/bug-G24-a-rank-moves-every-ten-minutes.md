# G24. A rank goes back and forth every ten minutes

State: partly mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md), no client reached one server, and another holder did not reach the only other. Every ten minutes the rank went back to the first for its peer's sake, and its jobs stood still until their appeals had moved it again.

**Cause.** Clients do not call on standbys, so only a try shows whether they reach one again. The pause between tries was fixed.

**Mend.** The pause grows sixfold with each time that clients have turned the server out, to a day and a half.

What is left is those rarer tries. With none, a rank would stay cut from its peer beside a standby whose path has long been mended.

**Test.** `unreachable::a_server_that_clients_have_turned_out_twice_is_not_tried_again_ten_minutes_later`. `a_rank_never_goes_back_to_a_server_that_its_clients_still_cannot_reach` is expected to fail.

**Cost.** Once the clients' path is mended, the rank may stay cut from its peer for the rest of that pause. `rankfs rank fail` moves it at once.

**Review.** With two of three holders shut off from the clients and the third cut from one of them, beside one, two or three standbys, each of the two ranks moved once in 25 minutes. It found [G33](bug-G33-a-turned-out-server-is-the-next-successor.md).
For what is left, one way was thought through and not built. Each client could go on dialing a standby that it has appealed against, and tell the monitors for as long as that fails. But every node would then dial and report all the while that one server's port is shut, to spare a few stalls in the rare case that a second path is broken too.
