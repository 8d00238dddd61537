# E1512. On a full store, renames between ranks and cuts use the reserve up

State: mended

**How it showed.** A job renamed every fifth of its small files to another rank, or cut 100 bytes off every fourth. The disk filled to its last byte, and `ls` and `rm` hung everywhere.

**Found by.** A tester, which is a model, on real processes.

**Cause.** Those changes were taken to add nothing. But each stores the file's contents anew, and a pack that is under a third dead is never emptied.

**Mend.** A rank counts the contents that such changes write while a pool is full. Beyond its share of the reserve they get ENOSPC. Emptying a file and deleting it write none, and still work. The count is in memory, so a successor has a new share.

**Test.** The two cases of E1512, which failed on `938540b6`.

**Cost.** Such calls can now fail on a full store.
