# A1708. The helper's rename of a bound entry replaces a synced file

State: mended

**Found by.** A tester (a model) of the mend of [H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md), which brought it. No release has it.

**How it showed.** Another node renamed a bound file, and 40 ms later put another directory in its parent's place. The same rename was then made in that one, by root.

**Cause.** The helper goes by paths. Its rename was kept from the rank only if it matched a move that was under way.

**Mend.** No rename of the helper's reaches a rank. One that matches no move is refused (`mount/src/ops/bound_entries.rs`).

**Cost.** A look at `/proc` for each rename.

**Test.** The case `moving_a_bind_renames_no_file_of_a_directory_that_has_just_come_there`. It is a shorter form of the tester's, which failed 6 times of 6 and now passes.
