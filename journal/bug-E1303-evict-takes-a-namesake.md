# E1303. `client evict c1` also stops `c1.physics.example`

State: open

**Found by.** A tester, which was a model, on real processes: `tools/evict-takes-a-namesake-in-another-domain.py`.

**How it showed.** The living host lost its lock, and its mount stopped.

**Cause.** A name matched every host whose name began with it and a dot.

**Mend.** A host with just that name comes first. A short name that fits several hosts is refused, and nobody is evicted.

**What is left.** If the host that is meant has no session, as after an earlier eviction, its short name fits only the namesake, which is evicted, as a tester showed. The command cannot tell that from Slurm's usual short name for a host with a domain. A mend needs to be told the domain, and was not built. `a_host_that_has_gone_already_is_not_taken_for_its_namesake` is expected to fail.

**Test.** `a_short_name_evicts_no_namesake_in_another_domain`.
