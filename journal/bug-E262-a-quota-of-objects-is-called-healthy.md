# E262. A pool at its quota of objects is called healthy

State: mended

**How it showed.** Large writes got ENOSPC, while `df` showed 1% and `status` said healthy.

**Cause.** Only the quota of bytes was read.

**Mend.** The room is the least that either quota allows. See [183](183-a-mount-proves-the-data-pool.md#a-quota-of-objects).

**Test.** `quota_of_objects_is_named`, which fails on `44879182`, and a unit test.

**Cost.** None without such a quota.
