# D450. One job's small files at a stalled rank hold up every change of its node

State: mended

**How it showed.** A mount has a credential with root squash, and rank 1's journal stalls. One job writes files of 60 kB there. Within a second, another user's `touch` on rank 0 waits until the stall ends.
Before all of a mount's steps had [one order](215-one-order-for-a-client.md), it took 0.1 s. With an unlimited credential, or files of 100 bytes, it took 0.2 s at most in 25 s.

**Found by.** A review, on real processes.

**Cause.** A small file's bytes are in its request, and a limited credential may deposit only 1 MiB for each rank.

**Mend.** The rank counts what each limited credential's undurable early replies would take in the document, over all its nodes, and gives none beyond half of its share (`rank/src/deposits/exposure.rs`). A change with no reply holds up only its caller.
The other half is for what an earlier stall has left, and that is swept away as soon as such a stall ends. Unlimited credentials' deposits no longer count against the limited ones' room.

**Cost.** Beyond 512 KiB that are not durable yet, a limited credential's changes at one rank wait for the store. Each of its early replies is measured once. A document can reach 12 MiB, from 8.
On a squashed mount, old and new in turn, copying and removing `/usr/include/linux` took 19.7, 6.6 and 9.5 s before, and 8.1, 12.0 and 6.5 s after. 500 files of 60 kB took 3.9, 3.2 and 5.4 s, and then 3.2, 4.0 and 3.4 s. The machine was too busy to show a small cost.

**Weighed, and not built.** A cap in the client would not do, since many nodes share a credential.

**Test.** The case of D450, which was expected to fail.
