# A35. `rankfs down` says nothing of a mount's lost changes

State: mended

**How it showed.** An eviction lost a closed file that nobody had synced. The mount said so in its log as it ended, and `rankfs down` exited 0.

**Cause.** The kernel drops an unmount's error, and `down` is not the mount's parent, so it cannot get its status.

**Mend.** `down` reads the error with which the mount ends from its log. It stops everything all the same, and then fails with that error.

**Test.** The case `down_is_silent_about_a_loss`.

**Cost.** `down` fails after any loss that no `sync -f` has reported, even if the writer was told.

**Review.** A mount that had ended before `down` began was passed over in silence: that is [A54](bug-A54-down-forgets-a-loss.md).
