# B28. A stopped helper hangs opens

State: mended

**How it showed.** After SIGSTOP to a mount's helper, an `open` of a file that another node had resized never returned.

**Cause.** The mount waits for the helper with no limit, since going on would give a wrong length.

**Mend.** It sends the helper SIGCONT with each errand, and each second for as long as it waits (`mount/src/kernel/helper.rs`). A debugger or a freezer that holds the helper still holds those calls, as it would by holding the mount.

**Test.** The case of B28.

**Cost.** A signal for each errand. Not measured.
