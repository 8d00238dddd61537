# C1418. An overlay's copy-up strips set-id bits and capabilities

State: mended

**Found by.** A model that attacked the mends. The release has it too.

**How it showed.** `mv su su2` turned a lower layer's 4755 into 755, and `touch ping` dropped its capability.

**Cause.** The overlay gives its copy the size and the owner last, and the rank clears those at every truncation and `chown`.

**Mend.** If the caller's stack shows a copy-up, the mount puts them back, in the same caller's name. Nobody else can reach the copy yet.

**Test.** The case `an_overlays_copy_keeps_set_id_bits_and_capabilities`, which fails without the mend.

**Cost.** A look at the stack for each `chown` or truncation of a file, on a mount that has had a writable overlay. Not measured.
