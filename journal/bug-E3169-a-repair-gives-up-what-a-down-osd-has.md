# E3169. A repair gives up a block that an OSD which is down still has

State: mended

**Found by.** A tester, which was a model, guessed it from the code. It showed at the first try on real processes.

**How it showed.** In an erasure-coded pool, one shard of a block had rotted, and the OSD of another was down. `repair --yes` moved the file to lost+found, with zeros. With that OSD back, Ceph could have read it all.

**Cause.** Ceph answers EIO if the shards in reach are too few, and that counted as final.

**Mend.** At a damaged object, a repair or a restore asks Ceph whether its placement group lacks a shard, and whether any OSD is down and not declared lost. If so, that read has had no answer.

**Test.** The case of E3169, on RADOS, which fails on 0.3.0.

**Cost.** Such an object stops the whole command until the OSD is back or declared lost.
