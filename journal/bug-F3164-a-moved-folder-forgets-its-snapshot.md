# F3164. A killed backup's snapshot stays unnamed if its folder moves

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** The next backup deleted the note of that snapshot, and said nothing.

**Cause.** A moved folder looks like a copy, whose original may have finished that backup.

**Mend.** The snapshot is named, with what to do. It still cannot be removed unasked.

**Test.** The case of F3164, which fails on 0.3.0.
