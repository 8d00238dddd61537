# G2100. Two kills from outside set a harmless change aside

State: mended

**Found by** a tester (a model), on real processes. It came with the mend of [G23](bug-G23-a-request-kills-every-holder.md), and was never released.

**How it showed.** A holder and its successor got `kill -9` 1.2 s apart, among 50 random faults. A job's append then gave EIO, the bytes that it had written were dropped, and `status` warned until `rank resume`. With the kills timed, that took one pair in each of three runs.

**Cause.** A request in which two holders had died was refused. That rested on a wrong guess: that both kills would have to land in the same few microseconds by independent chance. But the request that the first holder dies in is unanswered, so its successor runs it at once, and again at each wake-up, and a crowded holder is preempted inside it.

**Mend.** A sudden death proves nothing, so no request is refused for one. After two, that request alone is put off for 10 s, and for twice as long after each further one (`rank/src/quarantine/mod.rs`). `status` names it meanwhile. A request in which holders panic or overflow their stack is set aside as before. For one in which they stall, see [G2102](bug-G2102-two-stalls-set-a-harmless-file-aside.md).

**Weighed.** To refuse it after three or four deaths would only make the loss rarer.

**Cost.** A harmless request that two kills have met waits 10 s. A fatal one goes on costing a holder, ever more seldom, so G23 is open again in part.

**Test.** `bounds::a_change_in_which_holders_were_killed_or_stalled_is_put_off_and_never_refused` in the simulator, which got EIO before. The tester's timed case then went through 15 pairs of kills with no error.
