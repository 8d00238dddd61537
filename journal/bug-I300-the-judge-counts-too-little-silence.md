# I300. The simulator's judge blames an eviction after a broken path and a pause

State: mended

**How it showed.** One of about 14,000 new seeds, `--jobs outages` 1631203, said that a client "was alive, but was evicted". Seeds are dealt anew by any change of the protocol, so that one may no longer show it.

**Cause.** By its trace, the rank was right. Nothing reached it from 0.7 s on. The client's first unanswered renewal left at 3.6 s, so its path would have timed out, and it would have appealed, at 11.6 s. But it was paused at 10.7 s, for 39 s.
So the rank had heard nothing of it for 45 s. The judge allows an eviction only after 40 s of faults *at the client*, and the first 10 s were a fault at the holder.

**Mend.** The judge now adds the time in which a fault at the holder had cut that client off, within the 11 s that a client needs to notice. It does so only if the wire shows that no message of the session, and no appeal that names the rank, has arrived for 45 s less the clocks' drift.
So it passes no hastier eviction than before, as lowering its 40 s would have.

**Tests.** `the_judge_counts_a_cut_that_a_client_had_no_time_to_notice_before_its_pause` stages the seed's story, and failed with the same words before the mend. It and `the_judge_counts_no_cut_that_a_client_has_appealed_against` also hold the judge to its refusals.
