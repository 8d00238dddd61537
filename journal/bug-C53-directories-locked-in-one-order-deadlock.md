# C53. Jobs that lock two directories in the same order wait for each other for ever

State: mended

**How it showed.** With no fault. Jobs on two nodes locked the same two directories in the same order. One had opened them in the other order. Neither ever ended.

**Cause.** The mend of [C14](bug-C14-directory-flock-is-local.md) finds a job's directory locks at its next call, when nothing shows which came first. It asked the rank for them in the order of their opening, and kept one while it waited for the next.

**Mend.** If it cannot have one within 2 to 3 s, it gives back those under which no call has gone ahead yet, and then asks first for the one that it lacked.

**Test.** The case `directories_locked_in_one_order_wait_for_each_other`.

**Cost.** Such jobs lose those seconds. An unlock that the mount never saw is part of what is left of C14.

**Review.** Five jobs on three mounts each took two or three of three directories in one order, six times. They opened them in any order, and made calls between some of the locks. One directory was on another rank. All ended within 21 s, and none of 75 updates was lost.
