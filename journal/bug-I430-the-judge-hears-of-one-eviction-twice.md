# I430. The simulator's judge takes old news for a second eviction

State: mended

**How it showed.** `a_rank_that_an_evicted_client_had_not_used_takes_no_change_beside_its_lost_lock` said that a client "was alive, but was evicted", once an unrelated change had dealt its delays anew.

**Cause.** By its trace, the client's next hello overtook the goodbye that erases a stand-in's tombstone. So it heard of the administrator's eviction twice. The second session had never begun, and lost nothing.

**Mend.** The judge allows that only after a just eviction at that rank, for a session with no changes, and if the wire shows that the news answered its very first hello.

**Test.** That test, unchanged.
