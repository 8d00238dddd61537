# What a session takes with it

A client leaves a rank that is being drained. Three things belong to a session and end with it: changes that are not yet safe, file locks, and reserved block ids. The client
waited for the first two. [72](72-a-drain-under-a-writer.md) tells how the third was found: a drain lost up to 5 s of a streaming writer's data, with no fault.

## Blocks
| Option | |
|---|---|
| Upload the batch again under the heir's ids | Not built. The bytes are no longer in memory, and the old rank deletes the blocks as the session ends |
| The rank passes a session's reservations to its heir | Not built. It needs a transaction, and a session at the heir that the rank can name |
| **The client stays until its open batches are committed** | A batch lasts about 5 s at most, unless the store stalls |

Staying was not enough, and `library/subtrees.rs` fails without any one of these:
- A rank that had closed sent new reservations to its heir, so a long batch got ids of two sessions, and failed. It now reserves for whoever has a session.
- Then a program that keeps opening files by old handles could hold the drain for ever. So a *new* batch reserves at the heir, from the moment that the map shows the drain.

The simulator's workers now stay too, and only an eviction may end their session meanwhile. With the client's wait taken out, 11 of 6,000 seeds fail.

## Locks
Looking for more of the same found a second bug. A file remembered the session that took its first lock, and refused all writes once that had ended, since the lock might be another's by then. But a session
also ends by leaving, when it has no lock left. So **after a drain, writes failed with EIO** if the lock had been released by range, or taken again at the heir. By reading, it also missed the loss of a
second lock that another session had taken. The client's machine already knew each lock's session, so the file now asks that, and keeps no copy.

## A load that would have found it
Chaos writes a few bytes and closes. So we ran three programs that stream files, three that write at random under locks, and two that count under `flock`, on two mounts for 100 s, and checked every byte. Meanwhile ranks
were added, drained, handed over and killed.

| | Drains | Calls that failed with EIO |
|---|---|---|
| Before both fixes, `fa02b81` | 9 | 9 |
| After, `9bea9ff`, two runs | 9 and 6 | 0 |

That was a throwaway script. **File contents remain the least checked part:** the simulator has no buffers or batches, and chaos has no long writes.

`writes_that_an_eviction_loses_are_reported` failed when it was run beside other tests, before these fixes too: a prefix of its file had been committed. It passed twice alone. We take the cause to be another test's child process,
which flushes every inherited descriptor as it starts its program, but did not trace that. The test is unchanged, and now says to run it alone.
