# E1523. On a full store, a cut that would free room can get ENOSPC

State: mended

**How it showed.** Once other cuts had used their rank's share of the reserve, a log of 1.2 MB of small appends could not be cut to 10,000 bytes. Emptying or deleting it works.

**Found by.** A tester, which is a model, of the mend of [E1512](bug-E1512-copies-use-the-reserve-up.md), which brought it. That mend stays, since its bug hung every job.

**Cause.** The rank counts the bytes that a cut keeps, and not those that it frees.

**Mend.** The plan says how many stored bytes it erases. A cut or a hole that erases at least 32 times what it stores anew is neither refused nor counted. The erased bytes may come free only when their packs are emptied, so the factor is the margin: all such cuts together store a thirty-second of what they erase.
A cut that keeps more needs room before it frees any, and is refused as E1512 meant it to be.

**Cost.** Those copies come out of the reserve.

**Test.** The case of E1523, which failed before.
