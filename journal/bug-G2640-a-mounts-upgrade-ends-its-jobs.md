# G2640. Any upgrade of a mount ends its node's jobs

State: mended

**How it showed.** A tester who followed the guides as a site's administrator found that each release stopped every node. A mount's process could be changed only by unmounting.

**Mend.** `rankfs mount --replace` ([548](548-a-mount-is-handed-to-a-new-process.md)).

**Test.** `cases/upgrades/replacing.py`, `cases/upgrades/large_mounts.py`, and `cases/run --under replaced`, which repeats any case while its mounts are replaced every second.
