# C64. An exchange of directories can give ESTALE while another node exchanges them too

State: open

**How it showed.** Two nodes exchanged three directories, within one parent and across two, while one of them also used the files inside. Its 21st exchange gave ESTALE.
Plain renames between parents gave none in the same kind of race, nor did exchanges with no other user.

**Cause.** Not traced. The kernel gives this error when it finds a directory that it has under another parent, and cannot take the locks to move it. The mount avoids that
by a node id for each parent (`mount/src/kernel/directories.rs`). A look-up that overlaps an exchange may put that table out of step with the kernel.

**Mend.** None. Make the call again.

**Test.** The case of C64, which is expected to fail.

**Cost.** None.

**Tried and failed.** Noting which node ids the kernel will move when the rename arrives, and not after it is made. The error then came after 78 and 177 exchanges. Another
look-up can still come between the rename's own and its request, so the ids would have to be those that its own look-ups were given.

**Review.** The mend of [C15](bug-C15-rename-sees-an-old-ancestor.md) did not end it: 33 of 1,111 exchanges gave ESTALE in seven runs since. On a loaded machine the case can pass by luck.
