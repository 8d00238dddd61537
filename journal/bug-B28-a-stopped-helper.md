# B28. A stopped helper hangs opens

State: mended

**How it showed.** After SIGSTOP to a mount's helper, an `open` of a file that another node had resized never returned.

**Cause.** The mount waits for the helper with no limit, since going on would give a wrong length.

**Mend.** It sends the helper SIGCONT with each errand, and each second for as long as it waits (`mount/src/kernel/helper.rs`). A debugger or a freezer that holds the helper still holds those calls, as it would by holding the mount.

**Test.** The case of B28.

**Cost.** A signal for each errand. Not measured.

**Review.** Someone who did not write it stopped the helper many times a second, and then killed it as often, while another node kept resizing a file. All 364 opens ended, and `sendfile` gave the right length after each.
A helper that a debugger held lost a store, which is [B62](bug-B62-a-late-helper-loses-stores.md).
