# 405. Timers on writes and locks

A review listed the places where the code goes on after a time as if it had an answer. These are the verdicts on those for writes, locks, kills and unmounts, and on the client's. All but the first are by reading.

| Where | After | Verdict |
|---|---|---|
| `pages/lease.rs` and `machine/pages.rs`: a recall during an unseen append | 1 s | **Stays.** Waiting brought a hang ([B12](bug-B12-long-appends-are-torn.md)) |
| `contents/commits.rs`, `client/changes.rs`: a change drops its condition | 1 s; 8 tries | Harmless: it is [confirmed](350-a-change-expires.md) instead |
| `lock_holders.rs`, and `finish_closes` in `handover.rs`: a holder does not say whether it has closed | 1 to 3 s | Fails the call with EAGAIN. No lock is given twice, and a waiter asks again |
| `handover.rs`: a job's `/proc` is slow | 2 s | Harmless: that is unknown, so all files count |
| `handover.rs`: the end of a file that is only written | 1.5 s | Harmless: a doubtful write at the old end is refused |
| `handover.rs`: an unseen job's locks after `umount -f` | 45 s | As for a dead node. Its job can read cached bytes, and change nothing |
| `client/programs.rs`: a silent writer of a program | 1 s | Harmless: its commits are refused. A silent runner fails the call |
| `file/atimes.rs`: the last notes of reads, at an unmount | 1 s | The time of access is then under a day behind, since a read of an older file waits for its note |
| `client/reads.rs`, `machine/usage.rs`: `df` | 0.1 to 3 s | Gives the last figures, which is all that `df` promises |
| `client/quotas.rs`: `df` under a quota | 3 s | Gone: it [waits](bug-C2051-df-ignores-a-quota.md) |
| `client/data_pool.rs`: the pool's proof | 10 s | Harmless: transfers wait for the proof |
| `ops/locks.rs`: the renewals after a directory's grant | 1 s | **Stays a guess.** The request may hold a lock that they need, so it cannot wait, and to fail would fail jobs whose first call is a write. Only cached reads can then be old, as for [C1030](bug-C1030-a-cached-read-passes-a-directorys-lock.md) |
