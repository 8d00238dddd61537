# H1411. Without `default_permissions`, strangers get past modes and the sticky bit

State: mended

**Found by.** A model that tested the release, with `user/overlay-ignores-the-sticky-bit.py`. The other holes were documented.

**How it showed.** In root's overlay on a mount with `nodefault_permissions`, a user removed root's file from a directory of mode 1777. On such a mount strangers also watched closed directories, and climbed out through them by `..`.

**Cause.** The kernel does all that without asking, and without that option it is not even told of the sticky bit.

**Mend.** No mount lets others in without the kernel's checks. Root's ignores `nodefault_permissions`, and says so. One that cannot read stacks is refused, since the checks would make it wait for dead ranks unasked. A private mount without the checks refuses an overlay, which would let everybody in under its mounter's name ([380](380-overlays-and-the-kernels-checks.md)).

**What is left.** A private mount that cannot read stacks cannot tell that an overlay has a lower layer on it. A user of that overlay could then hide another's file in a sticky directory, within the overlay alone. That is by reading.

**Test.** The case `no_mount_lets_others_in_without_the_kernels_checks`, which fails without the mend.

**Cost.** Those who used that option now have the default's speed, and the two refusals need a change of options.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
