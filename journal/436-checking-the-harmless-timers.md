# 436. Checking the timers that were called harmless

[400](400-the-timers-of-the-page-cache.md) and [405](405-timers-on-writes-and-locks.md) kept most timers, with a reason from reading. A model that had written neither checked those reasons.

**By staging.** Most of the mount's timers wait for its helper, so that was stopped for 12 s. Another node cut or lengthened a file under its lock. A job that had it open for reading, writing or both then took the lock, opened it again, or did neither. Its next call was a `stat`, a seek to the end, a read, an append by flag, or a write at the old end.
Of those 72 combinations, 70 were right. The two others were seeks after a cut, with no lock or new opening. The reason had spoken of writes and reads, and forgotten them.

| Timer | Verdict |
|---|---|
| The fence, a touch or a look-up | Harmless, as staged, but for seeks. They now wait or fail ([C2050](bug-C2050-a-seek-finds-an-old-end.md)) |
| The end of a file that is only written | Harmless, as staged |
| `df` under a quota | It was a guess, and now waits ([C2051](bug-C2051-df-ignores-a-quota.md)) |
| A rename is remembered for 1 s | Not harmless in an overlay, where a pause lost files. That now goes by the file's names ([C1706](bug-C1706-a-file-renamed-twice-in-an-overlay-gives-estale.md)) |
| The look-up after a removal, 1 s | Not harmless: a `link` is refused. It can neither wait nor fail, and has an open case ([C92](bug-C92-links-are-refused-with-no-second-walk.md)) |
| A holder that does not say whether it has closed | True by reading: it is only ever a refusal |
| A job's slow `/proc` | True by reading: every caller takes the error for "all files" |
| The last notes of reads | True by reading: a read that would leave the time a day behind waits for its note |
| The pool's proof, the helper's start, the bulk write-back | True by reading: another wait follows, or the pages come one by one |
| `df` | True, but for a client that has never had the store's figures. That shows a size of zero, which is no figure |
| The renewals after a directory's grant | Still a guess, and part of [C1030](bug-C1030-a-cached-read-passes-a-directorys-lock.md). To wait only for callers that hold no lock was weighed. But their other threads can hold one while they wait for the same grant |

A change that drops its condition is confirmed instead, as 405 says: both places set `must_confirm`. A silent writer of a program was **not** harmless, which a tester showed ([B2103](bug-B2103-half-a-program-is-started.md)).

**Not checked again:** a read's 50 ms for a larger size, and the grace period on a kernel that counts no time. Those that 400 and 405 mark as staying have bugs of their own.
