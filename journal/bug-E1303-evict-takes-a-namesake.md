# E1303. `client evict c1` also stops `c1.physics.example`

State: mended

**Found by.** A tester, which was a model, on real processes: `tools/evict-takes-a-namesake-in-another-domain.py`.

**How it showed.** The living host lost its lock, and its mount stopped.

**Cause.** A name matched every host whose name began with it and a dot.

**Mend.** A name means the host with just that name, or else the one with that name in the domain of the machine that runs the command, as for a resolver. A namesake elsewhere is only mentioned. `evict-down-nodes` can be told the nodes' domain.

**A first mend** only refused a short name that fitted several hosts. If the host that was meant had no session, as after an earlier eviction, its name fitted only the namesake, which was evicted, as a tester showed.

**Cost.** Where the nodes' host names have a domain that the controller's has not, whole names must be given. Until then a dead node's locks last their 45 s.

**Test.** The cases of E1303.
