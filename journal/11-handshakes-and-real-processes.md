# Cheap handshakes, and what real processes showed

## 6,000 handshakes in under a second
**Problem.** After a takeover every client dials the successor at once. The first version took 5 s for 6,000
clients and broke connections at 12,000. We had expected 0.3 ms of server time each, and measured 3.2.

The profile was nearly all P-384, which both the certificate library and the TLS library now choose by default.

| Signatures | Key exchange | Server CPU per connection | 6,000 clients, 4 threads a side |
|---|---|---|---|
| P-384 | P-384 | 3,155 µs (one run) | 5 s (6 client threads) |
| P-256 | P-384 | 1,107 to 1,262 µs | 2 s |
| Ed25519 | P-384 | 1,080 to 1,222 µs | 2 s |
| P-256 | P-256 | 363 to 463 µs | 0.66 to 0.88 s |
| P-256 | X25519 | 355 to 358 µs | 0.62 to 0.66 s |
| **Ed25519** | **X25519** | **307 to 365 µs** | **0.57 to 0.66 s** |

A connection then costs the server 14 to 18 KB of resident memory, the handshake's leftovers included. Bytes
pass through per-thread buffers, so most of that is the TLS library's.

Not built: session resumption, because the successor is a different server and would need a shared ticket key;
and post-quantum key exchange, which our cryptography library lacks.

**The version travels in the clear,** in nine bytes ahead of each end's first TLS flight. It costs no round
trip, and a mismatch is explained even if certificates or TLS itself have changed. The last byte says whether
the dialer claims to be a daemon. Up to 64 such handshakes at a time skip the clients' queue, so a server gets
back to a restarted monitor ahead of 12,000 clients. The certificate, not the claim, decides everything after.

## A cluster on one machine
- Ports come from below the ephemeral range. Otherwise, while a node is down, some outgoing connection may take
  its port and keep it from restarting.
- A process is recorded with the boot and the tick of its start, so `down` never signals a stranger that has
  inherited the id.
- `down` unmounts, waits for each mount to make its early replies safe, and then simply kills the nodes. There is
  no clean-shutdown path to get wrong, and every `up` is a test of recovery.

## Tests on real processes
The load is built so that no change gives the same answer twice, and it ends with an audit of every name, inode
number and link count from a new client. Phases last microseconds, so no test could aim a signal at one; in a
debug build `RANKFS_DIE_AT` names a `mark!` at which the process crashes.

**A bug they found.** Moving the local store's folder away, as an unmounted disk would, made every object look
missing. The holder took that for damage and gave up the rank until an administrator stepped in. The store now
reports that it cannot be reached, and the rank waits. The simulator has no folders.

**Can they fail?** Each safeguard was taken out with `RANKFS_BREACH`. Without results, replay or honest safe
replies, four of the six takeover, fencing and retry tests failed. But the first fencing test *passed* with no
fence and with no lease. Pausing the monitors before resuming the old holder was not enough: the new map could
already be waiting in its socket, so it could step down before either safeguard was needed. Its line to the
monitors now runs through a relay that the test cuts, and an idle holder is deposed as well as a busy one. That
failed three times out of three without the fence, and likewise without the lease. The read races the holder's
discovery of the fence, so the simulator remains the dependable check of the lease.
