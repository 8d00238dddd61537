# B1024. Stores through a mapping are not seen within 5 s

State: mended

**How it showed.** Another node still lacked a stored byte after 45 s.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `contents/mapped-stores-are-not-seen-within-5-s.py`.

**Cause.** They waited for the kernel's own write-back.

**Mend.** Every 5 s the helper has each file written back that its opener's job has mapped, or may have (`mount/src/ops/old_stores.rs`).

**Test.** `stores_are_seen_with_no_sync`. It fails on `938540b6` where the kernel keeps dirty pages for over a minute, as on the test machine.

**Cost.** A job that keeps storing to the same pages has them committed every 5 s, and not every 30. Not measured.
