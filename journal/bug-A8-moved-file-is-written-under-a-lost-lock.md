# A8. A file that has moved is written under a lock that its old rank has ended

State: mended

**How it showed.** A job locked a file, whose directory then moved to another rank. Its node lost its path to the old rank alone, and was evicted there. Another node took the lock, wrote and synced. The first job then overwrote those bytes, with no error.

**Cause.** A lock ends with the session that took it, and only the client checked that. Its commit went through another session, which was alive.

**Mend.** A write, a truncation or an unlock that goes through another session than its file's locks names those locks (`Proviso::Holds`). The rank refuses it unless their rows are still there. A row goes before anybody gets a lock that conflicts with it, so the old rank need not be asked, and may be down. The client then counts the locks as lost. A request names 32 locks at most, and with that many the rank asks after their sessions too.

**Test.** `a_file_that_has_moved_is_not_changed_under_a_lock_that_its_old_rank_has_ended`, in the simulator, and the case `moved_file_is_written_under_a_lost_lock`.

**Cost.** `Request` has a new field in place of `is_abandoned`. A moved file on which one client has 32 or more locks cannot be written while their old rank is down. Speed was not measured.

**Review.** Since [G1](bug-G1-a-holder-that-nobody-reaches.md), a node that is cut from one holder alone is not evicted. The case as it was first written then passes with the words "the first job kept its locks", and tests nothing. The case here also cuts the node from the monitors and standbys. It was seen to get the eviction after 45 s, and it now fails if none comes.
