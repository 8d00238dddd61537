# G530. A lease, and the wait for one, rested on reads of a fence

State: mended

**How it showed.** By reading [233](233-overlapping-the-timers.md)'s change, and then in its new model. It was never released, and never seen on a real store. It takes a stale read, which Ceph's read leases rule out while clocks behave.
But the fences were designed not to count on that.

**Cause.** A renewal became a swap, and a refused swap is taken to have landed if a read then shows the expected guard. Two stale reads thus gave a deposed holder a lease. And a successor did not check that the guards
which it read after sealing showed its seal. One stale read could so hide a renewal, and a change could pass a cache that was still in use.

**Mend.** Only a swap that the store accepts renews the lease. Guards without the seal count as unknown, so the wait is counted from the seal.

**Test.** `fences::with_stale_reads` in the database, whose two tests run in CI and fail with the mend taken out, and two of the flaws in `models/src/last_renewal.rs`. No real store gives a stale read on demand, so the cases of G530 only put the takeover under load, by hand.

**Cost.** A renewal whose outcome is unknown is not tried again until the next, 125 ms later. There are eight fences.
