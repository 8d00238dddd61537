# A2155. A new local store on ext4 without a journal does not outlast a loss of power

State: mended

**Found by** a tester (a model), as it tried the mend of [A1806](bug-A1806-a-loss-of-power-takes-a-new-object.md).

**How it showed.** The power failed within 30 s of the first `rankfs up`. After `e2fsck`, 416 of the store's 512 folders were gone, and every mount hung.

**Cause.** The folders were made, and only their parent was synced. Without a journal that saves their names, and not their inodes. A1806's case had hidden it by syncing the whole disk first.

**Mend.** Each is synced (`store/src/local/folder.rs`). Making missing folders at each start would be quicker, but would turn a folder that was moved away into objects that are lost.

**Cost.** 257 more syncs for each pool, once. So many took 0.06, 0.08 and 0.21 s on a busy machine.

**Test.** `a_new_store_outlasts_a_loss_of_power_on_a_disk_without_a_journal`, which fails without the mend.
