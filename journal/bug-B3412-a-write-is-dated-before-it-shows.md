# B3412. A write is dated before other nodes could see it, so `make` keeps a stale output

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** Another node ran `make` between a job's last `write` and its `close`, and built from the old bytes, as close-to-open allows. After the `close` the input was still older than that output, so every later `make` said "up to date". It takes no fault.

**Cause,** by reading. A commit is dated by its last `write` (`client/src/contents`), up to 5 s before anybody else can see it, and longer in a takeover or on a full store. That misleads whatever compares a file's time with another time.

**A mend to try.** If another client has looked at the file, or had a lease on it, since the write, date the commit when it shows. That must not apply to a time that was set by hand, or to a killed job's late write. None has been built.

**Test.** `a_write_is_dated_after_what_another_node_made_without_it` is expected to fail.
