# F1405. A snapshot gives EIO as a drain to a newer rank ends

State: mended

**Found by.** A model that tested the release, with `ranks/a-snapshot-gives-eio-as-a-drain-ends.py` and `ranks/a-snapshot-fails-while-the-heir-has-an-old-map.py`.

**How it showed.** A rank was added after a snapshot, and another was drained to it. As that retired, readers of the snapshot got EIO, and ENOENT under `.snap`.

**Cause.** The client heard of the retirement before the heir did. The heir had no part of the snapshot, and took that for its removal.

**Mend.** A rank that is newer than a snapshot in its catalog, and is no older rank's heir as far as it knows, sends the client on to itself. The client rests and asks again. The rank keeps no waiting task, since anybody can ask any rank. The ENOENT went with [F1404](bug-F1404-snap-takes-an-error-for-absence.md).

The snapshot `restored` does not say which ranks it has, and a case showed the same EIO there. Every restored rank has a part of it, so one that has none answers in the same way. A first try asked the map whether some rank drains here. That failed, since the heir's map can be older than the drain.

**Test.** The two cases of F1405, which fail without the mend.

**Cost.** None.
