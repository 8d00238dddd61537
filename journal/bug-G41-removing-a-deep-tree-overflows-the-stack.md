# G41. `rankfs fs rm -r` crashes on a deep tree

State: mended

**How it showed.** It overflowed its stack at a depth of 5,000.

**Found by.** A tester, on real processes.

**Cause.** It called itself for each level.

**Mend.** It keeps a list of what is left to do.

**Test.** The case `removal_of_a_deep_tree_overflows_the_stack`, which failed without the mend.

**Cost.** None.

**Review.** Its case fails on the old program and passes. A directory of 3,000 subdirectories and links, with a chain of 500 on another rank, was removed whole although its holder was killed, and the links' targets stayed.
