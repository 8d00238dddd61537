# B1038. A confirmed change and a long append wait for each other, until the append is torn

State: mended

**How it showed.** It came with the confirmation of changes (`rank/src/callers.rs`). `appends_by_io_uring_are_torn` failed in 4 of 25 runs on a busy machine. One append in six took 0.2 to 0.8 s, and the other node's up to 3.4 s.

**Found by.** CI.

**Cause.** The other node's commit kept its guard while it recalled the appender's lease. That is given up only after the call, whose own commit waited behind the guard. Each lapse doubled the guard's time, until the recall lapsed first ([B12](bug-B12-long-appends-are-torn.md)).

**Mend.** A write by a node whose pages are recalled passes such guards, as it would after their lapse (`let_storer_pass`). A change that has been asked about five times is no longer passed, so that a client which cannot keep its caller does not starve.

**Test.** That case, which fails only now and then without the mend. There is no deterministic one. With the mend, one append in 1,200 took over 0.1 s.

**Cost.** One more question for the change that is passed.
