# G3316. A reload refuses a mount that can never be written

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** `systemctl reload` of a sealed tree's or a snapshot's mount failed, and advised an unmount.

**Cause.** mount(8) adds `rw` to any line without `ro`, and the helper took that for a wish.

**Mend.** It ignores `rw` for such a line, as the first mount did.

**Test.** `a_reload_replaces_a_mount_that_can_never_be_written`. It fails on `425f5d2b`.
