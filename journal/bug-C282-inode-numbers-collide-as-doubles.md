# C282. Inode numbers collide in programs that keep them as doubles

State: mended

**How it showed.** Node's tar archived 49 of 100 files with another's contents, and no error. They were on rank 1, and each had a second name.

**Found by.** A check of public bug reports.

**Cause.** The rank was in the bits from 53 up, so JavaScript rounded neighbouring numbers to one, and took those files for links to each other.

**Mend.** Programs see a number of 53 bits ([188](188-inode-numbers-of-53-bits.md)). The top of a mount of one directory, which showed 1, now shows its own number too.

**Test.** `cases/names/inode_numbers.py`, on a new store and on the first release's. On the old program 26 doubles each stood for several of 102 inodes. Unit tests cover every rank and generation, and the refusal at the limit.

**Cost.** A limit on each rank's sessions, which that entry states.
