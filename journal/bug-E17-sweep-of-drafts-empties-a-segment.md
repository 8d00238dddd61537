# E17. A tool's sweep of old drafts can empty a live segment

State: mended

**How it showed.** A holder was stopped just before it renamed a draft into place, and an hour passed. `journal verify` began to
remove the draft and was stopped too. Both went on, and the removal emptied what was by then the journal's segment.

**Cause.** The removal of a folder goes by its descriptor, and so follows a rename.

**Mend.** The sweep first renames the draft to a new name. Only one of the two renames can succeed.

**Test.** The case `sweep_of_drafts_empties_a_live_segment`, which stops both processes at those calls.

**Cost.** None.

**Review.** The case fails on the program from before the mend. Where the disk is very slow it cannot set its stage in time.
