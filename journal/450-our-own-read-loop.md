# 450. Our own read loop

**Problem.** The mount read FUSE through `fuser` 0.23, which owns its threads and their loop. So the [followers](114-serving-a-caller-on-its-own-core.md) had to be parked inside its callbacks, and every
operation had to end by calling `pause`. To learn whether a reader had a request in hand, we read our own threads' system calls in `/proc`. It also insists on answering INIT, which rules out
handing a mount to another process. Its own speed was not the problem: it had 7% of the mount's samples.

**Choice.** `crates/fuse`, which knows nothing of rankfs. It kept the library's names for types and replies, so that the change in the mount was mostly one of imports.

| Question | Options | Chosen, and why |
|---|---|---|
| Layouts on the wire | `fuser`'s are private. `fuse-backend-rs` has public ones, but they stop at 7.33, which is before `tmpfile`, `syncfs`'s flag and the notice that prunes. It would also bring `vm-memory`, `mio` and a second `nix` | 30 structs of our own, on `zerocopy`, each with its size asserted |
| Openings of the device | A clone for each reader spreads one of the kernel's locks. But a request can be answered only through the opening that read it | One, which does not block. So a poller can pass a request on, and the keeper can answer for a dead mount. Clones were not timed |
| Interrupts | The library keeps a table of open requests, which each request pays for | No table. An interrupt that comes too early is answered with EAGAIN after a wait. The kernel sends it again if its request is still open, and otherwise refuses that answer |
| Has a request reached its operation? | `/proc` | Reads never block, so a reader marks itself before each one. Two looks at all marks are exact |
| A stored answer | A method like any other | A hook that returns the bytes. The reader then holds nothing as it writes, which is just when its caller pushes it aside |
| A panic in an operation | It ended that reader | It fails that request. Only one reader sleeps on the device, so losing it would hang the mount |

`FUSE_SETXATTR_EXT` is no longer asked for, since the mount never read what it adds. The library also refused other users on a mount without `allow_other`, which the kernel does by itself.

**Left as it was.** The tripwire and the canary stay in the mount, because they call its client. `Spinner` became a crate of its own, since both `net` and `fuse` need it.
