# D2162. Removing a sealed tree changes times of access in another

State: mended

**Found by** the simulator, in one of 3,000 new seeds (50002871 of `--jobs sealing`), and then staged on real processes. The mend of [E1322](bug-E1322-a-purge-takes-links-to-sealed-files.md) brought it.

**How it showed.** Two sealed trees shared a file by a hard link. When one was removed, the file got a new time of access. The other tree must never change, and nodes that had cached it went on showing the old time.

**Cause.** A sealed file's reads are not counted, so it is dated as read when its tree goes. That was done for each tree.

**Mend.** It is done when the last published tree goes. Until then a purge spares the file anyway.

**Cost.** Taking a tree apart now reads the tops of other trees that share its files, and waits for their ranks. Not timed.

**Test.** `a_file_that_two_sealed_trees_share_is_dated_only_when_the_last_has_gone`, which fails without the mend.
