# C2520. A busy directory's old mode lets a walk through

State: mended

**How it showed.** Another node closed a directory with `chmod 700`, while other processes here kept asking about it on crowded cores. A stranger's walk from a descriptor of that directory, begun after the `chmod` had returned, went through in 56 of 367 tries. That was `ca9f7bac`.

**Cause.** The kernel drops an answer if it has taken in another since it asked, even an older one, and then judges by that. A walk's first directory has no look-up to absorb this, so the walk was made twice.
But a thread gets one second walk in a second at most, and the second is as open to a late answer as the first. Nor did stored answers count as having told the kernel the old mode lately.

**Mend.** For a second after the kernel was last told other rights, the mount itself refuses a check for search that the new ones fail (`live/checks.rs`). A reader notes every 50 ms that it is still repeating an answer.
Checks for other rights and checks under an overlay are still left to the kernel. They were not tried, and belong to [C2521](bug-C2521-an-old-mode-refuses-a-walk.md).

**Test.** `a_busy_directory_that_another_node_closes_lets_nobody_through`. No test shows the part about stored answers, which was found by reading.
