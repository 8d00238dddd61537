# C26. An `flock` outlasts its `close` for as long as its job's other files take

State: mended

**How it showed.** It came with the mend of [A22](bug-A22-unlock-passes-on-only-its-own-file.md). With no fault, a program took an `flock` without waiting, wrote a line to its log, and closed the
locked file, as HDF5 does. On one mount its own next lock was refused 95 times in 200, and never before that mend.

**Cause.** The job's other files were committed only once the kernel had told of the opening's end, which is after `close` has returned.

**Mend.** A holder's `close` passes on its job's files before it returns. And a request waits for an opening that has ended and is giving up a lock in its way: see [C13](bug-C13-closed-files-flock-is-still-held.md).

**Test.** `a_holders_close_passes_on_its_other_files_before_it_returns`.

**Cost.** A holder's `close` of any copy of the descriptor waits for its job's outputs, as an unlock does.

**Review.** Someone who did not write it ended the lock by a plain `close`, by a copy of the descriptor, by another thread and by a child, each after a write to a log. None of 400 next locks was refused.
