# C86. `rankfs down` just after `up` fails with a wrong error, which hides a loss

State: mended

**How it showed.** In three of six runs of the case of [A120](bug-A120-up-hides-a-loss-from-down.md), on a busy machine, `down` said that it could not mount, and nothing of the loss.

**Cause.** `up` returns once the kernel lists the mount, which may still be starting. If `down` unmounts it then, it exits with that error, and `down` told only of the last one.

**Mend.** `down` passes over that error, since such a process has taken no changes (`testbed/src/node.rs`).

**Test.** `a_mount_that_never_served_is_no_error_and_hides_none`, and the case `down_is_silent_about_a_mount_that_was_started_again`.

**Cost.** None.

**Review.** The case passed ten times of ten on a busy machine. By reading, that error comes only from a mount's start.

Its unit test was later seen to fail with the mend taken out.
