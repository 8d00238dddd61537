# G3. A holder that is cut from the data pool keeps its rank

State: mended

**How it showed.** With one holder's path to the data pool's OSD dropped, reads of small files on its rank hung for good.

**Cause.** Servers probed, and compared, only objects of the metadata pool.

**Mend.** A probed object names its pool. Trouble with the metadata pool is reported first, so an outage of the data pool cannot hide it.

**Test.** `packs::a_holder_that_cannot_reach_its_packs_is_replaced_only_by_a_standby_that_can`, and the case `holder_cut_from_the_data_pool`.

**Cost.** Beacons and orders changed. While the data pool hangs, each server makes two small reads a second of up to 20 objects.
