# C17. Crossed record locks wait for ever

State: mended

**How it showed.** Two processes each locked a byte and waited for the other's. A local disk gives one of them EDEADLK.

**Cause.** Waiters poll, and nobody knew who waited for whom.

**Mend.** Twice a second, a process that waits for a record lock sends a *mark* of its wait to the owner in its way, through the rank. If that owner still has the lock and is waiting too, it passes the mark on. A mark that comes back has gone round a circle,
and its call fails with EDEADLK. Only marks of later waits are passed on, so only the last to come is told, as on a disk. As in Linux, waits by `F_OFD_SETLKW` take no part, one owner is followed where several are in the way, and long circles are not found: here those of over 17.

**Test.** `one_of_two_processes_that_wait_for_each_other_is_told`, `so_is_one_of_two_on_different_mounts`, `those_who_wait_in_a_line_are_not_told_of_a_deadlock`, and the cases `crossed_record_locks_wait_for_ever` and `record_locks_crossed_between_mounts_wait_for_ever`.

**Cost.** Two new messages, and two more queries a second for each such wait. A deadlock is reported after half a second or more, even within one mount. Not measured.

**Review.** The first mend followed only one mount's own waiters. From reading, it also gave EDEADLK for a circle through a waiting `F_OFD_SETLKW`, where Linux lets the caller wait. This one replaces it.
A second reader found no false EDEADLK in it, by reading only. A client can send back a mark that it was sent, and so fail the wait of somebody who waits for it, if it can reach a file that the waiter has locked.
