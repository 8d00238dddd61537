# 262. No early reply before a sync

**The problem.** A change that is synced at once gets an early reply that nobody can use. That costs a receipt, a copy at the witness, a wait in line, three capabilities and a second packet, and sometimes a `Flush`.

| Option | |
|---|---|
| A busy rank holds early replies until the next append | Every serial program on it would wait for the journal |
| The rank learns the habit from each `Flush` | Once it acts there is no `Flush`, so it could not see the habit end |
| A flag in the library's calls | No program on a mount could set it |
| **The client learns it, from 16 changes in a row that each had a sync** | When the habit ends, one change waits for a commit. A new file is not cached, so its first `stat` is a request |

A safe reply is always allowed, so no promise changes. Writes keep their early replies. `rankfs status` counts these replies as late by their kind.
It does nothing for a node whose jobs make several changes between two syncs, as `kestrel`'s do.

`saturation --clients 400` on three cores and the local store, at a load of about 140, twice in turn with only this switched:

| | Safe changes a second | Holder's µs each | Of that, in turns | Generator's |
|---|---|---|---|---|
| Without | 12,800, 13,400 | 87, 81 | 41, 37 | 64, 59 |
| With | 20,500, 15,800 | 56, 71 | 26, 32 | 42, 49 |
