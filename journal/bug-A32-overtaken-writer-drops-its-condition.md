# A32. A writer that was overtaken 16 times sends its change with no condition

State: mended, but for a library program on a link with over 6.4 s a trip. An attempt at that failed

**How it showed.** [Entry 75](75-beneath-the-rerun.md) admitted it: if the job was killed while that change was held up, it could land on top of its rerun's. A test that refuses every try shows the seventeenth going bare.

**Cause.** Dropping the condition was all that kept a busy file from starving a writer.

**Mend.** A change always names its version. Instead, once the rank has refused one session four times in a row, it keeps the file's other writers waiting for that session's next try, for 200 ms at first (`rank/src/rank/overtaken.rs`).

**Test.** `a_change_names_its_version_however_often_it_is_overtaken` in `client/tests/machine/contents.rs`, and `sim/tests/sim/overtaken.rs`.

**Cost.** Those waits; not measured. A client that needs over 6.4 s for two trips to its rank can still be starved, and so can a commit whose blocks were reserved at another rank than the file's.

**Review.** A slow client did starve: that is [A38](bug-A38-slow-writer-starves.md), which makes the turn grow.

**Later.** Turns let one writer through in each round, so [many writers collapsed](bug-G1100-nodes-that-rewrite-one-file-collapse.md). A change that has lost once is now [confirmed](350-a-change-expires.md), and the test asks for a version or a confirmation.

**What is left.** A confirmation counts only if no other change has gone first, and others wait for it for 6.4 s at most. So a program of the C library whose round trip takes longer starves beside a busy writer of the same file. A mount promises to keep its caller instead, and gets through at 10 s a trip.

**Tried and failed** ([the patch](bug-A32-longer-guards.patch)). The guard was let grow to 25.6 s. In the simulator the program then got through at 10 to 20 s a trip, and the file's other writer waited for each whole trip. At 30 s it starved again, and so did a mount. So that only moves the limit, and lets any client hold up a file four times as long.
Some limit must stay. A change that goes first may be the rerun of a program that has been killed since its answer, so either the others wait for the answer or it is void. And a client that will never answer looks like a slower one.

**Tests,** in `crates/sim/tests/sim/overtaken.rs`. `a_writer_on_a_very_slow_link_gets_past_a_busy_one` holds for a mount at 10 s and the library at 6 s. `so_does_a_library_program_on_a_slower_link_still` is expected to fail.
