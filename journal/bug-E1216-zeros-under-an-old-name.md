# E1216. After a repair, a sealed file reads as zeros under its own name

State: mended

**Found by** a tester (a model), with `recovery/sealed-file-reads-zeros-after-a-repair.py`.

**How it showed.** A block of a sealed file was damaged. After the repair, a new `open` of its old path gave 4 MiB of zeros, with no error. So did any descriptor that had been open, sealed or not.

**Cause.** The file kept its inode number in lost+found, and clients keep a sealed directory's names for good.

**Mend.** A file that has lost bytes is a new inode in lost+found, and the old one is gone at once. So every old name, handle and descriptor gives ESTALE. The report names each sealed tree that has changed, and says to mount again where that has been read.

**Test.** `no_old_name_or_descriptor_leads_to_zeros`.

**Cost.** A job that has such a file open can no longer read its sound parts, or go on writing to it.
