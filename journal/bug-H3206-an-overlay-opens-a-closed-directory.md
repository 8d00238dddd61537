# H3206. An overlay opens a closed directory on a sealed tree's own mount

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** A stranger put an overlay, in a user namespace, on a directory that its list opened only to others. They could list it, and read each file whose name the node had looked up.

**Cause.** The kernel has a wide mode there. The mount passed each check that an overlay made for itself, since a judged request would follow. On such a mount none does: `opendir` is never sent, and names are kept.

**Mend.** Those checks are judged at once, by the request's ids, which are those of whoever mounted the overlay (`mount/src/live/judging.rs`).

**Test.** `an_overlay_does_not_open_a_closed_directory_of_a_sealed_mount` fails on `425f5d2b`.

**Cost.** The mounter's groups and powers are read if the list refuses it without them. Its groups count only while a thread of the same user asks.
