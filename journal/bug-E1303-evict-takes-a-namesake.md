# E1303. `client evict c1` also stops `c1.physics.example`

State: mended

**Found by.** A tester, which was a model, on real processes: `tools/evict-takes-a-namesake-in-another-domain.py`.

**How it showed.** The living host lost its lock, and its mount stopped.

**Cause.** A name matched every host whose name began with it and a dot.

**Mend.** A host with just that name comes first. A short name that fits several hosts is refused, and nobody is evicted.

**Test.** `a_short_name_evicts_no_namesake_in_another_domain`.
