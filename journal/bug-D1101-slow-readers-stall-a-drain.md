# D1101. Readers on slow nodes stall a drain

State: mended

**Found by.** A model that tested several ranks, on real processes: `ranks/readers-on-slow-nodes-stall-a-drain.py`.

**How it showed.** Nodes that answered after 0.2 s kept reading files of one directory, and that directory never moved.

**Cause.** A move needs the page leases of all its files back at once. While it waited for one file's, another's was lent again.

**Mend.** No file of a change that is waiting for a recall is lent until that change has had its next try (`rank/src/coherence/pages.rs`).

**Cost.** Readers of those files ask the rank meanwhile.

**Test.** `slow_readers_of_two_files_do_not_keep_their_directory_from_moving`.
