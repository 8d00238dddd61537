# C64. An exchange of directories can give ESTALE while another node exchanges them too

State: open

**How it showed.** Two nodes exchanged three directories, within one parent and across two, while one of them also used the files inside. Its 21st exchange gave ESTALE.
Plain renames between parents gave none in the same kind of race, nor did exchanges with no other user.

**Cause.** Not traced. The kernel gives this error when it finds a directory that it has under another parent, and cannot take the locks to move it. The mount avoids that
by a node id for each parent (`mount/src/kernel/directories.rs`). A look-up that overlaps an exchange may put that table out of step with the kernel.

**Mend.** None has been tried. Make the call again.

**Test.** The case of C64, which is expected to fail.

**Cost.** None.
