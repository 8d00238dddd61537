# C42. A change by a directory's alias misses the directory

State: mended

**How it showed.** It came with the mend of [C15](bug-C15-rename-sees-an-old-ancestor.md). `getcwd` gave a job an alias. `rmdir` and `rename` of that path gave ENOENT. A rename onto it made a real directory of that name, and left the job in one that the kernel took for dead.

**Cause.** Only look-ups knew aliases. A change took the alias to the rank.

**Mend.** `rmdir` and `rename` give the rank the true name. A rename between an alias and its true name gives EBUSY, since the kernel would take one of its two entries for dead.

**Test.** The case `changes_of_an_alias_miss_its_directory`, which fails without the mend.

**Cost.** None.

**Review.** Somebody else found two faults in the mend, [C150](bug-C150-rename-to-its-own-name-gives-ebusy.md) and [C91](bug-C91-a-dead-alias-changes-a-strangers-file.md). Both are mended. The first showed when nine processes on three mounts made 16,000 random calls on a few names. Of those, one other gave an error that a disk would not: ESTALE from a `listxattr`, which was not traced and did not come again in 70,000 more.
