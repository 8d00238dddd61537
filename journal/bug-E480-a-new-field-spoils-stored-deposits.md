# E480. A new field spoils the deposits that store 12 has kept

State: mended

**How it showed.** The import's stamps added `min_version` to `SetAttr`. A [deposit](168-deposits.md) stores a request as it is encoded, so one that `e32640a2` had left would no longer have decoded. No build with that flaw was handed out.

**Cause.** The test of stored types knew only the layouts of `44879182`, which has no deposits.

**Mend.** `fixtures/` has the layouts of `e32640a2` too, and the field is encoded as a third value of a former `bool`.

**Test.** `no_stored_type_of_a_release_has_been_altered`, which failed with that file and without the mend.
