# 499. Trying the commands, and the merged code

By a model that wrote none of this, with debug builds, on a busy machine.

## The commands of 472 to 475, at `84baa96d`
The trials ran for about a quarter of an hour in all.

| Trial | Runs | Seen |
|---|---|---|
| Six turns of random work and then `restore` or `restore --undo`, each killed up to three times, after clean and unclean stops | 5 on the local store, 1 on RADOS | Each tree was one that it should be, and `check` passed |
| `fs rm`, `mv` and `mkdir -p` with random paths through links, `.` and `..`, against coreutils on a disk | 5, of about 140 calls | No tree differed. `mkdir -p missing/../x` is refused, and `mv x .` exits with 0 |
| Eight imports in a row, while both sides change at random | 5 | **One brought back a name with a hard link that a user had removed or renamed.** That is mended |
| `find --unused-for` after `cp -a`, `cp -al`, `tar` and moves across ranks | 1 | It took only the old file |

## All the mends together, at `135133db`
| Check | Result |
|---|---|
| The outside check of the promises, unchanged | No finding in 38 faults on the local store, and 33 on RADOS |
| The scripts of known wrong answers and of the tools | 20 of 21 pass. The other makes a writable overlay, which is now refused |
| `examples/variant-calling/through-faults` on RADOS | The disk's 1,279 variants, through 81 killed holders and an eviction |
| HDF5, SQLite, `numpy.memmap` and a shared log on four mounts | All work |

pjdfstest, fsx and a long run of new seeds were not repeated.
