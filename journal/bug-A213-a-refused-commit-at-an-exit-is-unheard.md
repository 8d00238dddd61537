# A213. A commit that is refused for damage, at a program's exit, does not stop its script

State: mended

**How it showed.** A rank refuses a commit that needs a damaged row or pack, and Ceph may refuse an upload by a key that may not write. If the only `close` was the program's exit, nobody got the error, and `program > out; rm in` lost both.

**Cause.** The first release refused that job's next changes for a while. That went with the other guesses in [journal 160](160-a-client-that-has-lost-something-stops.md).

**The mend** is the rule of a [full store](164-a-full-store-drops-no-byte.md): a close whose error can reach nobody does not let its job go past bytes that have not landed. They are held and tried again (`contents/faults.rs`).

| Option, all weighed on paper | Verdict |
|---|---|
| Stop the client | One damaged file would stop every node that writes to it |
| Refuse the job's removals until a sync has told it | A guess by process group again |
| Hold for ever, as for a full store | Damage may never be mended, so the memory would never come back, and `umount` would never end |
| **Hold while some writer counts on the bytes** | Chosen. A program that hears the error is treated as before: the bytes are lost, and its descriptor fails for good |

- A stranger's call must not end the hold, or a `stat` at the wrong moment would bring the bug back. It fails, or passes if it is a `close` with no bytes of its own.
- Unlike a full store, a fault refuses no write to another file.
- A writer may be waiting for the very memory that is held, so it leaves that line and hears the error.
- One of 5,200 new seeds failed the first form: while a truncation was on its way to end the fault, writes were given its old error. They now wait for the outcome.
- A client that is shut out or closing holds nothing.

**What it costs.** An exit that waits cannot be killed: mend the fault, or remove or truncate the file. A shell's own redirection, as in `echo x > f`, waits too, since `dup2` gives no error.

**Tests.** `cases/contents/refusals.py`, three of whose cases fail without the mend, and two scripts in `sim/src/contents/tests/full.rs`.
