# H265. An issued Ceph key can be read by anyone

State: mended

**How it showed.** A kit had `ceph.keyring` with mode 644. Copied out of its closed folder, it gave both pools to every user.

**Cause.** It was written like a configuration.

**Mend.** Keyrings are made with mode 600, those of a local Ceph too. Kits that exist are not changed.

**Test.** `every_key_is_closed_by_its_own_mode`, which fails on `44879182`.

**Cost.** None.
