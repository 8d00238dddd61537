# C2445. A loop device cannot read from a mount in a private PID namespace

State: mended

**Found by.** A model that attacked [488](488-a-mount-sees-its-callers-or-does-not-start.md), which had brought it.

**How it showed.** A job inside that namespace could not mount an image: "can't read superblock".

**Cause.** The device reads on one of the kernel's threads, which looks like any outsider.

**Mend.** Anybody may read through a descriptor, since only an insider can have opened it. Writes stay refused: their flags would be unknown.

**Test.** `an_insider_can_mount_an_image_through_a_loop_device`, which fails without the mend.

**Cost.** None.
