# F1904. A killed mount that had read under `.snap` holds up `find --delete` for ten minutes

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** Such a mount was killed and mounted again. `find --delete` then waited until its last session was evicted for silence.

**Cause.** A new mount has its predecessor evicted, but not the further client through which that read the snapshot. An expiry asked that one what it had open.

**Mend.** A client of a snapshot says that it uses no file of the present, as our own commands do.

**Cost.** If it is silent for 45 s while a purge waits, it is evicted then, and not after ten minutes. It loses nothing by that, and its readers go on.

**Test.** The cases of F1904.
