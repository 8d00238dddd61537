# C1100. A library write that fails has landed in part

State: mended

**Found by.** A model that tested file contents, on real processes: `contents/a-refused-library-write-lands-in-part.py`.

**How it showed.** One `rankfs_write` of 64 MiB with `O_APPEND` gave ENOSPC. The program repeated it once there was room, and the file had 96 MiB.

**Cause.** A long write is made in parts of 16 MiB, and the error of one hid those before it.

**Mend.** As `write(2)` does, it returns the count of the bytes that it took, and moves the position by that. It fails only if it took none.

**Cost.** A program that writes over 16 MiB in one call must heed the count.

**Test.** The case `a_library_write_that_fills_the_store_returns_what_it_took`.
