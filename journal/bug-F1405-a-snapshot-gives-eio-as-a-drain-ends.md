# F1405. A snapshot gives EIO as a drain to a newer rank ends

State: mended

**Found by.** A model that tested the release, with `ranks/a-snapshot-gives-eio-as-a-drain-ends.py` and `ranks/a-snapshot-fails-while-the-heir-has-an-old-map.py`.

**How it showed.** A rank was added after a snapshot, and another was drained to it. As that retired, readers of the snapshot got EIO, and ENOENT under `.snap`.

**Cause.** The client heard of the retirement before the heir did. The heir had no part of the snapshot, and took that for its removal.

**Mend.** A rank that is newer than a snapshot in its catalog, and is no older rank's heir as far as it knows, sends the client on to itself. The client rests and asks again. The rank keeps no waiting task, since anybody can ask any rank. The ENOENT went with [F1404](bug-F1404-snap-takes-an-error-for-absence.md).

**What is left.** By reading, the snapshot `restored` can still give that EIO for a moment: its entry in the catalog does not say which ranks it has.

**Test.** The case `a_snapshot_is_read_while_a_new_heir_has_an_old_map`, which fails without the mend.

**Cost.** None.
