# C2842. A listing undoes a time of access that another node sets just after it

State: open

**Found by** a tester (a model), on real processes ([632](632-an-hour-against-logs-and-killed-jobs.md)). `bec01b4e` has it too.

**How it showed.** One node listed a directory that another had just changed, and the other then set that directory's times by hand. Within a second, both nodes showed the listing's time of access in place of the one that was set. That happened in 19 of 20 directories, and in none of 20 files. The time of modification was not looked at.

**Cause,** by reading. A note names the time that it replaces, so that it cannot undo another ([192](192-times-of-access.md)). But a listing needs no attributes. If none are cached, its note names no time, and replaces whichever it finds (`note_if_due` in `client/src/file/atimes.rs`).

**A mend to try.** A listing with no cached times could take the way of [C450](bug-C450-a-second-read-moves-no-atime.md): ask for them, and send a note only if nothing has changed since. It costs a query, and a directory that never rests would not count as read. It was found too late to be built and tested.

**Test.** `a_listing_does_not_undo_a_time_that_another_node_sets_after_it` is expected to fail.
