# D450. One job's small files at a stalled rank hold up every change of its node

State: open

**How it shows.** A mount has a credential with root squash, and rank 1's journal stalls. One job writes files of 60 kB there. Within a second, another user's `touch` on rank 0 waits until the stall ends.
Before all of a mount's steps had [one order](215-one-order-for-a-client.md), it took 0.1 s. With an unlimited credential, or files of 100 bytes, it took 0.2 s at most in 25 s.

**Found by.** A review, on real processes.

**Cause.** A small file's bytes are in its request, and a limited credential may deposit only 1 MiB for each rank.

**Lead.** A session that has a late early reply could send no more than it can deposit. That is not enough if many nodes share the credential.
By the code, the cap would have to hold at all times, since a quick writer can send over 1 MiB in the 100 ms before a rank counts as late. So it would slow every limited mount's small files, and a few nodes would still fill the share. It was not built.

**Test.** The case of D450, in `cases/crowded_deposits.py`, is expected to fail.
