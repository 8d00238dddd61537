# E36. Time in which the bookmark is silent counts as the clients' silence

State: mended

**How it showed.** In the simulator, by an attack on the mend of [E2](bug-E2-older-copy-of-the-last-segment.md), which brought it. The bookmark took no write while the journal did.
A client that had to connect again, as all do after a handover, was not welcomed and came to doubt its locks, so its job's changes would have waited on every rank.
One that was cut off meanwhile was evicted, and another got its lock. Neither happens while the journal is silent.

**Cause.** A holder judged by its appends alone whether it had a store. Those went on, though nothing became durable.

**Mend.** Appends do not count from when the bookmark is overdue, by twice the time that its moves have lately taken. So one that is only slow still lets a dead client be evicted. A move that fails does not end the wait.

**Test.** `a_silent_bookmark_costs_no_client_its_lock_or_its_trust_in_it` and `a_successor_whose_bookmark_takes_no_write_keeps_its_rank_and_its_clients_trust` in `crates/sim/tests/sim/outages.rs`.

**Cost.** A dead client is evicted later by as long as the bookmark is silent.
