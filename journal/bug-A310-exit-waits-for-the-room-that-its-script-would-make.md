# A310. A program that fails on a full store waits at its exit for the room that its script would make

State: mended

**How it showed.** A program wrote two outputs, got ENOSPC on the second, and exited with 1. Its script, `program || rm *`, never got to the `rm`. The same happened after an `msync` that gave ENOSPC.

**Cause.** An exit [waits for held bytes](164-a-full-store-drops-no-byte.md) unless their writer has had the error through that very opening.

**Mend.** It does not wait if its status is not 0 and the process has had ENOSPC from any call. At first only writes, syncs and closes counted, and a program that failed on a `rename` still hung. They stay held, as after a failed `close`.
Either sign alone was dropped, on paper: programs shrug off a log that they cannot write, and `diff` exits with 1 after a good run.

**Test.** The five cases of A310 in `cases/store/full.py`. Three hung before, and two guard the options that were dropped.
