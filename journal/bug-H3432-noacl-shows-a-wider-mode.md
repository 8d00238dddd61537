# H3432. With `-o noacl`, a few answers go by a wider mode than the true one

State: open

**Found by** a tester, which is a model ([458](458-attacks-on-the-pollers-and-on-judging.md)).

**How it showed.** For a file with an access list, `statx` with `AT_STATX_DONT_SYNC` shows a wider mode. `fs.protected_regular=2` does not apply in a sticky directory whose list lets others write, and `openat2` can be refused wrongly. [The guide](../docs/mounting.md#making-paths-fast) has the rest. The option is the default for a sealed tree's own mount.

**Cause.** The mount judges lists in the kernel's place, so it gives the kernel a mode that lets through all whom the list might. Whatever sends no request goes by that.

**A mend to try.** None is known that keeps the saved trip, as for [C2681](bug-C2681-a-hidden-group-shows.md). A sealed tree's mount could take `acl` by default whenever any inode in it has a list.

**Test.** `with_noacl_a_stat_from_memory_shows_the_true_mode` is expected to fail.
