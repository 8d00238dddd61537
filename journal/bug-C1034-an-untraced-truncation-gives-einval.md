# C1034. An untraced `ftruncate` gives EINVAL while another node resizes the file

State: mended

**How it showed.** It came with the mend of [B86](bug-B86-a-look-for-capabilities-passes-for-a-truncation.md). About one call in a hundred fails, if another node resizes the file in a loop and its own node reads it. Nothing is changed, and the call can be repeated.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** By reading: the kernel has been offered that very size since the caller's look, so the request may be its own truncation after a failed write, which must take no byte.

**Tried and failed.** Keeping the very sizes that were offered, and not their range, took it from 6 of 315 calls to 3 of 393. Also accepting each size that the file was seen to have since the look left 2 of 211, and was taken out again.

**Mend.** The refusal is now EINTR, which POSIX allows here, and after which many programs repeat the call. The kernel's own truncation sends the same request, and would cut another node's synced bytes, so the refusal stays.

**Test.** `an_untraced_ftruncate_never_gives_einval` had 7 in 538 without the mend. `an_untraced_ftruncate_needs_no_repeat` is expected to fail. It is a race, and is run by hand.

**Cost.** None.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
