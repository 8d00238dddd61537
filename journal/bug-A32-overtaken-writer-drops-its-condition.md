# A32. A writer that was overtaken 16 times sends its change with no condition

State: mended

**How it showed.** [Entry 75](75-beneath-the-rerun.md) admitted it: if the job was killed while that change was held up, it could land on top of its rerun's. A test that refuses every try shows the seventeenth going bare.

**Cause.** Dropping the condition was all that kept a busy file from starving a writer.

**Mend.** A change always names its version. Instead, once the rank has refused one session four times in a row, it keeps the file's other writers waiting for that session's next try, for 200 ms at first (`rank/src/rank/overtaken.rs`).

**Test.** `a_change_names_its_version_however_often_it_is_overtaken` in `client/tests/machine/contents.rs`, and `sim/tests/sim/overtaken.rs`.

**Cost.** Those waits; not measured. A client that needs over 6.4 s for two trips to its rank can still be starved, and so can a commit whose blocks were reserved at another rank than the file's.

**Review.** A slow client did starve: that is [A38](bug-A38-slow-writer-starves.md), which makes the turn grow.

**Later.** Turns let one writer through in each round, so [many writers collapsed](bug-G1100-nodes-that-rewrite-one-file-collapse.md). A change that has lost once is now [confirmed](350-a-change-expires.md), and the test asks for a version or a confirmation.
