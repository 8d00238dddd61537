# A106. On RADOS, an exit handler waits for ever for an upload that `exit` has ended

State: mended

**How it showed.** A program returned from `main` with uploads on their way, and its exit handler synced that file. It never ended.

**Cause.** The first mend of [A56](bug-A56-library-hangs-in-an-exit-handler.md) failed only the transfers that began after the connection's end. librados makes no callback for those that are open.

**Mend.** Those now end with it (`store/src/rados/exit.rs`), and go to A56's helper.

**Test.** The case `exit_handler_waits_for_an_upload_that_exit_has_ended`.

**Cost.** None.

**Review.** Its case passes. Nothing else was tried.
