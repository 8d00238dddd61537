# A1001. A linked `O_SYNC` append by io_uring is kept only in the mount's memory

State: mended

**How it showed.** The append succeeded while its thread waited in a `read` of a pipe. The mount was killed 10 s later, and the log was empty.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/a-synced-append-by-io-uring-is-lost.py`.

**Cause.** The kernel runs a linked `O_DIRECT` operation on its submitter's thread, and `/proc` shows whatever call that is in. The longer `read` was taken for this write, whose rest seemed yet to come.

**Mend.** A call counts only if it writes. With `O_DIRECT` it must also be to this file, and have these bytes at this place (`Transfer::write_of`, [340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `a_linked_append_is_committed_before_it_returns`, which fails on `938540b6`.

**Cost.** Two more reads of `/proc` for an `O_DIRECT` write that is looked at. Not measured.
