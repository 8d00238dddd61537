# E27. Below a directory whose counts are lost, a sound file gives EIO every 2 s

State: mended

**How it showed.** The first case of [E15](bug-E15-one-small-table-takes-everything.md) passed with 5 of 3,000 sound files unreadable, since it allowed 299. They were other
files each time, and a second try worked. The lost table had the root's counts and times, and one path in every 2 s failed.

**Cause.** The kernel asks for a directory's attributes at each step of a path. The mount answers that without the counts, but every 2 s it
first asks the rank for them, and it passed that error on.

**Mend.** After EIO it goes on as it does when the rank is slow: a check of permissions is answered without the counts, and a `stat` fails (`mount/src/ops/checks.rs`).
That needs a mount that can read its caller's stack in the kernel, as every other such answer does.

**Test.** The case `one_small_table_takes_the_whole_file_system`, which is run by hand, now allows no EIO.

**Cost.** None.

**Review.** With the root's counts lost, an ordinary user read, listed, entered and used `access` and `..` below it for 7 s, and got no error. `stat` of the root and of the lost file gave EIO throughout, and a new file could be written and synced.
