# A2371. `pin` leaves files with two names behind

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** 200 of 200 such files stayed on the old rank, though both names were in the tree. A conda environment is made of them.

**Cause.** A file followed its directory if it had one name, or had had three.

**Mend.** Any file with several names follows the directory where it was made.

**Cost.** Its other name still leads through a stub on the old rank.

**Test.** `pin_moves_a_file_with_two_names`.
