# A54. `rankfs down` says nothing of a loss if the mount has ended before

State: mended

**How it showed.** An eviction lost a closed file, and the mount was unmounted. `rankfs down` then exited 0. The same follows a `down` that has stopped waiting for a mount, and says to try again.

**Cause.** The mend of [A35](bug-A35-down-is-silent-about-a-loss.md) read only what a mount logged after `down` had begun. It also dropped one mount's error if the next was busy.

**Mend.** `down` reads all that the mount's latest process has logged, and a `down` that fails names the errors that it has met so far (`testbed/src/mounts.rs`).

**Test.** The case `down_is_silent_about_a_mount_that_has_ended`. The error beside a busy mount was found by reading, and has no test.

**Cost.** A line in a mount's log when its name is used again.

**Review.** A loss was still not told if an `up` had come between the unmount and the `down`: [A120](bug-A120-up-hides-a-loss-from-down.md).
