# A40. A killed process makes late the writes of a living one that shares its descriptor

State: mended

**How it showed.** By reading, and then in a staged test. A child was killed in its `close` of an inherited descriptor. Its parent's writes then went beneath another node's older ones, though the parent's own `close` came last and succeeded.

**Cause.** Writes were kept apart by opening, and processes share those.

**Mend.** Writes at an offset are kept apart by process too, and only the killed one's become late.

**Test.** `a_killed_process_does_not_make_late_what_another_wrote_through_their_descriptor`.

**Cost.** Processes that share a descriptor no longer share a buffer, so their blocks can be smaller. Not measured.
