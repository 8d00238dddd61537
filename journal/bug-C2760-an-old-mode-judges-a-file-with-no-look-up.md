# C2760. An old mode judges a busy file that is reached with no look-up

State: mended

**Found by** a model that compared random changes of rights with a local disk, after [C2521](bug-C2521-an-old-mode-refuses-a-walk.md).

**How it showed.** Another node closed a file or a pipe with `chmod`, while processes here kept asking about it on crowded cores. Through `/proc/self/fd`, `access` then said yes in 5 of 115 tries for the file, and in 8 of 162 for the pipe. A stranger also opened the pipe once, which the kernel judges alone. New rights were refused in the same way.

**Cause.** That of [C2520](bug-C2520-an-old-mode-lets-a-walk-through.md). Only a file that was open on the node had the helper renew its rights.

**Mend.** Any other gets C2521's: its check waits while the helper looks it up twice. `-o noacl` now does that too, in place of a notice and one look-up.

**Cost.** Two errands, if a file is checked within a second of being told other rights than another node has since given it.

**Test.** The three cases of C2760, which all failed before.
