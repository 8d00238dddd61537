# C450. A read moves no time of access, if another node has just set that back

State: mended

**How it showed.** A node read a file with two names, another set its time of access back, and the first read it again. The time stayed old for good, so a purge would have taken the file.

**Found by.** A review of the import, on real processes ([journal 225](225-a-second-review-of-the-import.md)).

**Cause.** The times of a file with several names are never cached. Its reader sends a note only after 1 s, 2 s and so on, and forgot the reads in between.

**Mend.** It remembers the last such read. After the pause it asks for the file's times, and sends a note if that read was due. One that came before the last change gets none, since it could undo a time that was set by hand.

**Cost.** One more request for each pause in which the file was read.

**Test.** The case of C450, in `cases/tools/moving_in_again.py`.
