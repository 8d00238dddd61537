# E1343. The health check ends jobs for a mount that it only takes for missing

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** It did so when an administrator unmounted on a draining node, and when a mount's path led through a frozen one.

**Cause.** The mend of [A1302](bug-A1302-the-health-check-misses-a-detached-mount.md) brought it.

**Mend.** A mount is missing only if its path could be resolved, and nobody else has drained the node.

**Test.** The cases of E1343.

**Cost.** None: it adds no request, wait or stored byte.
