# G26. A mount with an administrator's credential counts against a holder, and not for it

State: mended

**How it showed.** It was found by reading. A rank at the end of a drain turns newcomers away for up to 16 s, and they appeal. Two with an administrator's credential could then have outvoted a sound holder's last session.

**Cause.** Only newcomers with a client's credential counted as having reached the holder.

**Mend.** Both kinds do.

**Test.** `whoever_may_appeal_counts_as_reaching_a_server_once_it_has_connected` in `crates/rank/tests/server`. The takeover itself was not staged.

**Cost.** None known.

**Review.** In the simulator six administrators' clients kept asking a rank that was being drained, beside a silent client. It retired, and no holder was replaced. That was not run without the mend. By reading, a newcomer is counted as soon as it has connected, so the same holds for one that is turned away for lack of room.
