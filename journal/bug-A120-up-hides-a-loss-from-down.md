# A120. `rankfs up` hides a mount's loss from the next `down`

State: mended

**How it showed.** An eviction lost a closed file, and the mount was unmounted. An `up` then mounted it again, as it does with every mount that it remembers, even if it is asked only to add another. The next `down` exited 0.

**Cause.** The mend of [A54](bug-A54-down-forgets-a-loss.md) read only what the mount's latest process had logged.

**Mend.** `down` reads all that has been logged since that mount point was first remembered (`testbed/src/mounts.rs`).

**Test.** The case `down_is_silent_about_a_mount_that_was_started_again`.

**Cost.** None.

**Review.** The program from before the mend exits 0 in this case, if the new mount is given time to start. If not, either program could give a wrong error: [C86](bug-C86-down-just-after-up-gives-a-wrong-error.md).

**Review.** With C86 mended, the case passed ten times of ten on a busy machine.
