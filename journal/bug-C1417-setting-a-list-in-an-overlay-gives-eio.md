# C1417. `cp -p` and `setfacl` give EIO in an overlay

State: mended

**Found by.** A model that attacked the mends.

**How it showed.** It came with the mend of [H1410](bug-H1410-an-overlay-judges-by-the-mode-before-a-list.md). They failed while a directory above was renamed, once the host had unmounted, or if the overlay covered its own layers. There a copy-up also hung for a minute.

**Cause.** The helper walked once, and only by the host's path. In a copy-up that led through the overlay, whose locks were held.

**Mend.** The helper goes by the caller's own descriptor or path too, crosses no mount on the host's path, and tries again. A copy-up needs none of it, since it sets the mode afterwards.

**Test.** The two cases of C1417 in `cases/overlay_permissions.py`.

**Cost.** None.
