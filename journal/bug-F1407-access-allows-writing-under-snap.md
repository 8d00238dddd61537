# F1407. `access` allows writing under `.snap`

State: mended

**Found by.** A model that tested the release, with `user/access-allows-writing-under-snap.py`.

**How it showed.** `access(W_OK)` succeeded, and `open` gave EROFS.

**Cause.** A kernel that checks permissions answers by the mode that it has.

**Mend.** As in sealed trees, it keeps no attributes there, and is refused them if they are for that call. A mount that cannot read stacks has the limit of C30.

**Test.** The case `access_refuses_writing_under_snap`, which fails without the mend.

**Cost.** That of [F1406](bug-F1406-a-copy-from-snap-loses-hard-links.md).
