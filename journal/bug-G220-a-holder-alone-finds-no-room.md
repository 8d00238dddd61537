# G220. A holder that alone gets ENOSPC keeps its rank

State: mended

**How it showed.** With ENOSPC injected into one holder's writes to the local store, a `mkdir` and `sync` waited for all of 60 s beside two sound standbys.

**Cause.** The probe of writes took any ENOSPC or EDQUOT for the answer of a full disk, where no successor would fare better.

**Mend.** It does so only if the disk itself has no room. Otherwise the probe has no verdict, and the monitors compare the servers as for any other failure. If all fare alike, nothing moves.
On RADOS, servers write past quotas and the full ratio, so none is refused alone.

**Test.** `holder_that_alone_finds_no_room_loses_its_rank`, which failed without the mend.
