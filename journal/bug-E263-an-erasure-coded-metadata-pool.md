# E263. An erasure-coded metadata pool is accepted

State: mended

**How it showed.** `rankfs init` took the pool. A rank became active, and every call hung.

**Cause.** Such a pool takes no small appends, and only the guide said so.

**Mend.** `init`, `up` and `restore` ask Ceph for the kind of a pool before they label it. One with `allow_ec_overwrites` is refused too: it was never tried.

**Test.** `erasure_coded_metadata_pool_is_refused`, which fails on `44879182`.

**Cost.** One more question to Ceph's monitors.
