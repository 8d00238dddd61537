# G2682. A popular file's count lags after its rank has committed a link

State: mended

**How it showed.** Seeds 49 and 235 of the simulator's `leases` failed, and CI met the second. A client saw a directory's count include two links from another rank, and then the file's count without them. Release 0.2.0 has it.

**Cause.** [Former counts](525-nobody-waits-for-anothers-link.md) were kept for a participant's share too, since the link has not been answered until that is durable. But the coordinator shows its directory's counts as soon as it has decided.
A count [may lag so](42-counts-across-ranks.md) while a transaction is prepared, and this made that last a write longer.

**Mend.** They are kept only for a rank's own changes. Readers wait for a participant's commit, as before. The judge is unchanged.

**Test.** `breaches::no_inherited_leases` failed on seed 235. Seed 49, which failed too, is among `seeds_that_found_bugs_pass`.
