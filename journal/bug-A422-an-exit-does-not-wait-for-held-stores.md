# A422. An exit or an unlock does not wait for a mapping's held stores

State: mended

**How it showed.** On a full store, a program stored its output through a mapping and exited with 0. Its script removed the input while the output was only in the mount's memory.

**Cause.** The write-back failed with ENOSPC. The kernel keeps that error for the next close, and returns it without sending the flush that would have waited. A mapping whose descriptor is closed gets no flush anyway.
An unlock had other files' pages written back, and did not look at the outcome.

| Option | Verdict |
|---|---|
| Every write-back waits | On paper. `msync` would never fail, so `program || rm output` would hang ([A310](bug-A310-exit-waits-for-the-room-that-its-script-would-make.md)) |
| **It succeeds once its stores are held, and the `msync`, close or unlock answers for them** | Chosen (`ops/held_stores.rs`). After any close of the file's descriptor the write-back itself waits, unless its opener is in `msync` |

The mount now sees who gets ENOSPC from `msync`, so A310's guess for mappings has gone.

**Tests.** The four cases of A422 in `cases/store/full_mappings.py`.
