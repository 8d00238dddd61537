# G10. An automount deadlocks

State: mended

**How it showed.** Under autofs, `mount.rankfs` waited for itself.

**Cause.** The mount left its caller's process group before it had mounted, and autofs holds up every other group at the mount point.

**Mend.** It leaves the group once it has mounted.

**Test.** The case `automount_deadlocks`, which checks the group. It was not tried again under autofs itself.

**Cost.** An interrupt from the terminal now also ends a mount that is still connecting.
