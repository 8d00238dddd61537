# 227. A leaner path for a request

**The problem.** In `kestrel` a request costs the holders 85 µs of processor time. Its system calls and encryption need about 12. The goal was 30, and **it was missed by far.**

The profile is flat. Sending is 14%, waking and waiting 12%, the rank's own work 27%, and its other polling 7%. No function of ours has over 3%. A rank that serves 8,000 requests a second to a thousand connections finds nothing in the cache, neither data nor code.
So only batches can help much, and each client asks just 21 times a second.

## Figures
An optimised build without link-time optimisation, on the local store, with everything on four cores of a machine whose load was 100 to 340. The runs were in turn. Differences under a tenth mean nothing.

| `kestrel --ranks 2 --clients 800 --rate 14000 --seconds 5 --faults 0` | Holders' µs a request |
|---|---|
| A turn for each message | 110, 96, 106, 102 |
| **One turn for all of a thread's sockets that are ready** | 84, 80, 80, 97 |
| That, and messages and tasks by pointer | 93, 90, 94 |
| The second, and huge pages | 85 |

**Gathering** (`net/src/driver/engine.rs`) shares the poll, the wait for the lock and the message to the witness. It waits for nothing, so it gains only while cores are short.
At first its turn counted as idle time, and a hot thread no longer shed connections. The driver's test caught that.

**Pointers** took copying from 6.1% of a holder's time to 4.6 and 4.9%, for safe changes. That is lost in the noise above.

**Huge pages** took a safe change in `saturation` from 88 µs to 72, and a read from 53 to 46, in one run. That agrees with [journal 134](134-rates-overload-and-a-hot-file.md). They stay off for [their memory](131-the-hostile-hour.md), and are now a setting.

**Giving dropped capabilities back with the next request** saved `saturation`, whose caches have 64 entries, a packet for most reads. A cache of the usual size gains nothing by it, so it was taken out again. The shares in [journal 226](226-readers.md) were measured with it.

## Not built
- **Sleeping for half a millisecond between turns** would make batches on an idle machine too. But a program that waits for each answer would be several times slower on any busy rank.
- **Pacing appends.** They already take longer than any pause that a link between ranks could bear.
- **A record layer of our own.** TLS is a tenth of the time, mostly in its buffers and not in AES. That is too little for home-made cryptography.
