# G38. A path leads to a dead rank that its directory has left

State: mended

**How it showed.** A directory moved from rank 1 to 2 under a job, and later back. Rank 2 died. On that mount a new process hung in `mkdir` by the full path, which needed only ranks 0 and 1.

**Found by.** A tester of the servers, on real processes.

**Cause.** A client's note of a move always beat a handle. A look-up corrected it only if the directory lay on its parent's rank.

**Mend.** A directory's name is rewritten in the transaction that moves it. So each such name that a rank, a shadow or the leased cache gives now corrects the note.

**Test.** `handles::a_path_does_not_lead_by_an_old_note_to_a_rank_that_is_down` in the simulator, which fails without the mend.

**Cost.** One more look in a table for each directory on a path. Not measured.

**Review.** The tester's case hangs on the old program and passes. Four directories were moved at random among four ranks while a mount used them, and then a rank that had none of them was paused. Calls by path hung in 6 of 17 such rounds on the old program, and in none of 38 with the mend.
