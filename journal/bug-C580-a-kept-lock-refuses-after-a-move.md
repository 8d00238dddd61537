# C580. A lock that was given up refuses another, once its file has moved

State: mended

**How it showed.** A job's loop ended, and its node fell silent within the 25 ms for which it [keeps the lock](206-keeping-a-lock.md). The file moved to a rank where that node had no session. `F_SETLK` there gave EAGAIN after 3 s, though nobody held the lock.

**Cause.** A rank that could not ask guessed. It had to, since a lock that a job went on holding after its loop stayed marked for good. It also guessed after 10 s for a holder that was in touch.

**Mend.** No rank guesses, and no mark lasts. After a second the client gives back what it keeps, and asks again without the mark for what is held. That request finds the file's new rank. So a rank waits until the lock has changed, or its holder has answered or been evicted. After two minutes it gives ENOLCK, so that a hostile holder cannot fill others' windows.

**Tests.** Three in `sim/kept_locks.rs`, which all failed before: `a_silent_keeper_refuses_nobody_after_its_file_has_moved`, and the two after it. The last shows a gain: a dead node's lock that was taken in a loop long ago now refuses at once, where it made `F_SETLK` wait for the eviction.

**Cost.** A loop makes a few requests each second, where it made none.
