# A1806. A loss of power takes synced files from a local store on ext4 without a journal

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** After `e2fsck`, 1 to 3 of about 42 synced files gave EIO, since their blocks were gone. Journaled ext4, XFS and btrfs lost nothing.

**Cause.** A new object is written and synced with no name, and then linked. Only the directory was synced after that, so the disk still had a link count of 0.

**Mend.** The file is synced again once it has its name. The store's other files have a name from their start.

**Cost.** One more `fsync` for each new object on the local store. On a busy machine, writing and syncing 100 kB took 15.8, 17.1, 14.9 ms before and 17.5, 32.5, 18.0 ms after, in alternate runs.

**Test.** `a_synced_file_outlasts_a_loss_of_power_on_a_disk_without_a_journal`.

**Review.** A tester found [A2155](bug-A2155-a-new-stores-folders-are-not-synced.md). It also cut the power under a store on such a disk while files were written and deleted, and 3 of 6 runs came back damaged. `e2fsck` had found blocks that live inodes shared with deleted ones, and spoilt the live ones as it cloned them. Journaled ext4 passed its one run of three losses.
That was not shown to be the store's fault: such a disk may reuse a block before it has recorded the old owner's end. So this mend does not make it safe, and the promises now name a journal among what they need.
