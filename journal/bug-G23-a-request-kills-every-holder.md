# G23. A request that crashes its holder uses up every standby

State: open for a request that hangs holders or gets them killed, after an attempt that failed. The rest is mended

**How it showed.** [Journal 85](85-a-successor-must-not-die-the-same-way.md) admitted it. With an overflow of the stack planted in one rename, its client sent that to each successor in turn.

**Cause.** Only background tasks could be set aside, and only if they hung or panicked. An overflow or a failed allocation aborted the process before it could name its task.

**Mend.** A holder also shows which request it is in: its session, whether it is a query or a change, and its inode. Once two holders have reported a crash there, such requests fail with EIO until `rankfs rank resume`, and a replay costs its client the session. Other clients are served, even for that inode.
The wait for the watchdog has moved from the panic's hook to a handler of SIGABRT, so it covers all three kinds of crash.

The watchdog speaks at its second look, and not its tenth, if the process has grown by 64 MiB in the task. So a task that uses up the memory is named before the kernel kills its holder.

That left a holder which is killed at once, and a peer's transaction. Each server now has a *coroner*, a small process that shares a page of memory with it and reports the request that it has died in (`rank/src/quarantine/black_box.rs`).
That had been refused, since two kills from outside could set a busy job's requests aside. So the coroner names one single request, by its number, or a transaction's share. It never names a replay, and one such death delays nothing.

**Tried and failed.** At first such a request failed with EIO after two deaths ([that code](bug-G23-refusal.patch)). Two kills from outside then lost a job's bytes: [G2100](bug-G2100-two-kills-set-a-harmless-change-aside.md).

**What is left, and why.** The kernel's killer and an administrator send the same signal, and a holder that hangs looks like one that waits for its memory ([G2102](bug-G2102-two-stalls-set-a-harmless-file-aside.md)). So a fatal request and a harmless one that two kills or stalls have met leave the same reports, and only running it again tells them apart. It is now put off for 10 s, and twice as long after each further death.
With the packaged units, which start a server again after a second, the rank serves between those deaths. With no supervisor it still uses up the standbys, unless its client is evicted. `request_that_gets_holders_killed_costs_only_two` is expected to fail, and is run by hand.

It still names only tasks. A bug that crashed a holder as it decoded a message, or applied a share that has committed, could not be set aside. None is known.
The coroner does not outlive a server that is a container's first process, or whose whole control group is killed.

**Test.** `quarantine::a_request_that_panics_in_each_holder_fails_and_the_rank_serves` and the cases `request_that_overflows_each_holders_stack` and `request_that_uses_up_each_holders_memory` on real processes, and `bounds::requests_in_which_two_holders_stuck_fail_and_no_others_do` in the simulator. The case `request_that_gets_each_holder_killed` was expected to fail.

**Cost.** A new holder serves only when it has read the reports, or has waited 2 s for them. That read runs beside its other phases. Each request takes an idle lock twice, and seven stores to memory. Each server has one more process, which sleeps. A holder that crashes in a request is replaced after about a second, and not at once. Not measured.

**Review.** It found [G31](bug-G31-innocent-requests-are-set-aside.md) and [G32](bug-G32-a-server-ignores-sigabrt.md). By reading, a change that has taken effect cannot get EIO, since its result is found before any task is made. Two holders that each stand still for a second in the same user's requests about one inode, as when swapping, would set those aside although they are harmless. That is G2102. A planted panic in one rename cost three of four servers, and hung a bystander, with the program from before the mend.
