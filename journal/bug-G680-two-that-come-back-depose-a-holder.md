# G680. A standby and a client that come back together depose a healthy holder

State: open

**How it showed.** In one of 24,000 new seeds, a standby and a client were both cut off from the holder and the monitors for 14 s. Within 8 ms of the end of that cut, that standby had the rank of a holder that had been serving another client all along. The run ended at that breach.

**Cause, by reading.** One client's appeal counts only if a server bears it out by missing the holder too (`plan/paths.rs`). A standby that has itself been cut off from everybody still misses the holder in its first beacon. The trace does not show the cause that the monitor recorded, so this is not confirmed.

**To try.** Count a standby's lost paths only once the monitors have heard it for as long as a path takes to be lost.

**Test.** `a_standby_and_a_client_that_come_back_together_depose_a_holder` runs seed 13003645, and is expected to fail. A change that shifts the seed's schedule can make it pass without mending anything.
