# G31. A request that is set aside costs its node early replies, and fails other users' requests

State: mended

**How it showed.** In a review of [G23](bug-G23-a-request-kills-every-holder.md). With a session's changes to a directory set aside, its replay of an earlier, harmless change there got it evicted, and that change was lost. Other users of the same mount got EIO in that directory.

**Cause.** What was set aside was named only by session and inode, and a mount has one session for all its users.

**Mend.** The name has the user too, and replays have names of their own. So a replay is given up only if two holders have stuck in replays.

**Test.** In the simulator's `bounds`: `an_early_reply_is_not_lost_for_a_later_change_in_which_two_holders_stuck`, and the end of `requests_in_which_two_holders_stuck_fail_and_no_others_do`. Both failed before.

**Cost.** A fatal request that another user repeats costs two more holders.

**Review.** It was read for a way in which a replay, or another user's request, could still share a name with a fatal one, and none was found. One user's queries that are about no inode do share one. A planted overflow of the stack on real processes still left another job's `fsync` working.
