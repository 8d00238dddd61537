# A3054. On a full store, `rankfs_disconnect` frees a lock before its bytes have landed

State: mended

**Found by.** A tester (a model).

**How it showed.** A program added to a counter under a lock and disconnected, while the store was full for a few seconds. The next holder read the old counter, and two additions gave 1. No call failed.

**Cause.** The disconnect closed each file as if the program would hear of ENOSPC, and then threw that error away.

**Mend.** It closes as an exit does, and so waits for room. No lock goes before all files are closed. A long write that returns a short count no longer counts as having told of its error either.

**Test.** `a_disconnect_keeps_its_lock_until_its_bytes_have_landed` fails on 0.3.0.

**Cost.** None: it waited for room before too, but later.
