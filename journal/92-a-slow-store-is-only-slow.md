# A slow store is only slow

**Problem.** A holder answered only within 500 ms of *sending* its last successful append, and it learns of the success only when the append is back. Behind a store that takes
longer than that, the lease was always over before it was known of. A test from outside held Ceph's answers back: at 0.45 s a look-up was answered, and at 0.55 s it hung for the
whole minute, with every append succeeding and `status` saying healthy.

## What an append proves
If an append that was sent at time *t* succeeds, no successor had sealed the journal at *t*, and none serves before *t* + 500 ms. It does not matter when the holder hears of that.
So the lease is a fact about the past as much as a permission for the present, and the question is what should wait for it. Three ways were thought through, and the third was built.

| Way | Verdict |
|---|---|
| **A request waits** until the lease is known to cover its arrival, and is then run. This is what the second design proposed | **Unsafe as it stands.** A task also reads the clock. Suppose that a change arrives in the lease, and the acknowledgement comes 11 s late. The holder then finds a reader's cache lease over, and replies early with no revoke, although that reader has renewed its lease at the successor. Early replies, fetched rows and every wait would each need a rule of their own |
| **Without a lease, an answer depends on a new, empty record,** like one that saw an undurable change | Safe, and nearly free to build. But such answers cannot be cached, because a revoke could overtake them, so every component of every path would wait for the store. And a request that follows a reply just misses an append, and waits for two |
| **The holder works as if it had the lease, and its messages wait,** in order on each connection, until the lease is known to cover the moment at which each was made | **Chosen** (fe566ca). It needs no new argument: every run is a run of the old protocol with a slower network. Capabilities, early replies and cache leases work unchanged |

It is one small module, `rank/src/lease.rs`, and with a prompt store it costs a comparison for each message. `Rank::send` waits by default, so new code is safe unless it opts out. Durable facts,
revokes and decisions need no lease and only keep their place in line. Pings and the answers to renewals overtake the line, or peers would hang up after 3 s. At 64 MiB of waiting messages the rank
stops running tasks, as it used to do at once.

`fencing::a_late_acknowledgement_lets_a_deposed_holder_answer_nothing_new` delivers the acknowledgement of an old append after the successor has served. It fails if a successful append releases all that waits.

## The other timers that took slow for dead
| Timer | What it did behind a slow store | Now |
|---|---|---|
| Time without the lease was no client's silence | A dead client would never have been evicted, so whoever waited for its grants would have waited for ever | Only time beyond two usual appends is excused |
| A monitor whose read took over 1 s gave up the lead | Each would give it up in every read, and a leader deposes only straight after a read of its own | 1 s more than two usual reads |
| An administrator's request was given up after 3 s, and the command hung up after 5 s | Every retry would take as long, so none would be answered | The monitor allows four usual reads more. The command waits 30 s, and meanwhile asks for the status to see that the monitor lives |

These were found by reading, and `slow_store.rs` in the simulator runs each at six speeds from 1 ms to 5 s. "Usual" is the quicker of the last two operations, and 5 s at most. One long stall therefore changes no timer.

**A wrong guess:** that the client's cache lease would need lengthening. A renewal waits for one or two appends, so up to 2.5 s an append, clients still answer most reads from their caches.
Near 5 s a renewal can take as long as the lease that it grants. The cache is then often empty, which is slow and still right.

## Measured
On real processes and RADOS, through mounts, with a relay that held back the OSDs' answers to the servers. The machine had a load of about 100 on 32 cores, but these times are nearly all waiting.

| The store takes | Create, write 20 kB, fsync | Rename across ranks | Read on another mount |
|---|---|---|---|
| 1 s | 10.3 s | 12.5 s | 7.3 s |
| 2.5 s | 23.1 s | 30.3 s | 7.6 s |
| 5 s | 44.6 s | 70.4 s | 20.3 s |

Nobody was evicted or deposed. A holder that was killed at 5 s was replaced, and a `mkdir` was safe, after 60.5 s: a takeover is about ten trips to the store in a row.

Those figures showed that a change which follows a reply took two appends, because an idle renewal had left just before it came. After a slow append, a renewal now waits 10 ms for company.
The outside test of `mkdir`, fsync and `stat` in turn, with appends of 1.2 s, made 6 rounds in 40 s before that and 7 after.

That 60.5 s has not been measured again on real processes. In the simulator, at 5 s, a change that is sent as its holder dies is answered after 40 to 44.5 s, at eight moments of death and with or without a witness.
`a_change_outlives_its_holder_within_a_minute_on_the_slowest_store` holds it to a minute.
