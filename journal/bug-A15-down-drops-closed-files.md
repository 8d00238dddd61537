# A15. `rankfs down` drops closed files, and exits 0

State: mended

**How it showed.** While the journal stalled, a job wrote and closed a file. `rankfs down` waited 35 s, killed the mount and the servers, and succeeded. The file was gone.

**Cause.** A mount that did not end in time was killed, and it would itself have given up after 60 s.

**Mend.** A mount never gives up on its changes. If it has not ended after 35 s, `down` fails, stops nothing, and says how to wait or to give those changes up.

**Test.** `down_fails_rather_than_drop_changes`, in `mount/unmounts.rs`.

**Cost.** `down` can fail where it used to succeed.

**Review.** The original case passes. `down` still exited 0 after an eviction had lost a file: that is [A35](bug-A35-down-is-silent-about-a-loss.md).
