# C2101. `open(O_CREAT)` gives ENOENT, though it has made its file

State: mended

**Found by** a tester (a model), on real processes. `938540b6` has it too. It is [C1754](bug-C1754-a-tmpfile-is-purged-before-its-maker-hears.md) for a file with a name.

**How it showed.** A node was cut off for 20 s between the request and its answer, while another removed the new file or renamed one over it. All twelve opens failed.

**Cause.** The maker answered the census before its job had the file, so the file was purged. To make another, as for C1754, would be wrong: others have seen the first.

**Mend.** As a purge's census comes to each session, it spares the inodes that this has made by changes whose results it has not acknowledged (`ask_more` in `rank/src/background/purge.rs`).

**Tried and failed.** At first the rank spared the file when the change was sent again. That misses a connection which outlasts the cut, where the reply and the question arrive together and nothing is sent again.

**Cost.** One pass over each session's unacknowledged results for each census. Not measured. A client acknowledges within 3 s and a census begins 4 s after a removal, so a purge is put off by a round only for a maker that is silent, or at a full store or a crowded rank.

**Test.** `unnamed_files::a_file_that_is_removed_before_its_maker_has_heard_of_it_can_still_be_opened` in the simulator, with a move to another rank and a takeover too. It failed before. The tester's two cases pass.
