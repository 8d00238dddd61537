# G4. A read-only client that keeps dialing blocks writers

State: mended

**How it showed.** After a takeover, a reader's hellos arrived and its list of capabilities never did. Creates in `/` waited for as long as that went on.

**Cause.** A change waits for an absent reader's cache lease, and each hello extended that. But only the welcome grants one.

**Mend.** The welcome extends it.

**Test.** `cache_leases::a_reader_whose_hellos_alone_arrive_holds_a_change_up_no_longer_than_a_dead_one`, and the case `reader_that_keeps_dialing_blocks_writers`.

**Cost.** None known. A client that owes replays can still keep its intents locked in this way, as [security.md](../docs/security.md) says.
