# E1800. Missing deposits pass for empty ones

State: mended

**Found by** a model, by damaging each kind of object in each way.

**How it showed.** A job synced while a rank was stalled, and its node and the servers died. With `deposits.1` deleted, `repair` found nothing wrong, though the job's synced step was gone.

**Cause.** The object is made by the first deposit, so a missing one counted as empty and open.

**Mend.** An empty marker is stored beside it before a deposit is confirmed. A document that is missing beside its marker is damaged: evictions wait, `check` names it, and `repair` reports the gap. One that an older build has made gets its marker when a holder next removes deposits from it.

**Cost.** A rank's first deposit takes two more operations on the store.

**Test.** `lost_deposits_are_reported_missing`.
