# The check of the final code

The documents were read afresh for promises, and only then set against the old list. [docs/promises.md](../docs/promises.md) is the result. It keeps the
old numbers. Two promises had grown since [61](61-the-last-check.md), and their checks had not.

## A link count is now an exact read
[64](64-names-wait-for-the-count.md) says that a file's names and its count change at one instant. Chaos still let a count miss any unanswered change, and one that was never
answered excused it until the audit.

| | |
|---|---|
| End the excuse when a name has been seen, as the simulator does | Not built. The search would have to remember which changes a count may still miss |
| **No excuse at all** | If there is one instant, the count is a read like any other. It takes code away, and is stricter than the simulator, whose judge lets a count go back while a change is unanswered |

## Lengths, beside whatever else the mount does
Chaos read eight bytes of files that never changed their size, one at a time, so it could not meet the bug of [67](67-the-size-that-the-kernel-keeps.md). Now the library's
clients resize four files. Each mount reads them after an `open`, or after locking an older descriptor, while its other threads write, link, unlink and lock them.

A length is a register, so the judge needed nothing new. The files stay within one page, where a read is one step. The mounts rewrite only the first byte, so
that their writes need no record. With the seeker taken out, a run of 10 s with no fault failed. The files change size only by truncation; appends are left to `mount/contents.rs`.

## What it found at `0c953bb`
**Seed 2011: a mount read a file to its old length.** The file had been safe at 1,482 bytes for 32 ms when the reader opened or locked it, and it got 1,083, the length before.
No change overlapped the read, and the seeker logged no failure. Of 39 runs on machines of their own, only this one showed it.

**Seed 2020: a holder lost its rank 29 s after its pause had ended.** It was paused for 3.5 s, and the store for 30 s from just after that began. The monitors
replaced it as silent when the store came back. The judge excuses a deposal for 10 s after a fault.
