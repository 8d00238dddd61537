# G680. A server that comes back from a cut deposes a healthy holder

State: mended

**How it showed.** In one of 24,000 new seeds, 13003645, a standby and a client were both cut off from the holder and the monitors for 14 s. Within 8 ms of the end of that cut, that standby had the rank of a holder that had been serving all along.

**Found by.** The simulator.

**Cause.** There were two. The first guess was that a lone client's appeal is borne out by a standby which misses the holder only because it has been cut off itself. A script showed that to be real, but with its mend the seed still failed. A second guess, that a server with no map yet calls all its paths steady, changed nothing either, and was taken out.
In the seed, the other rank's holder had been restarted during the cut. Its old beacons arrived late, so it seemed to live. The healthy holder had lost its path to it, and the new process seemed to have a steady one, since no server calls on its own address.

**Mend.** For 12 s after a server has heard no monitor, it reports no path as lost. And a standby is not shown to reach a holder that has its own address.

**Test.** `a_standby_and_a_client_that_come_back_together_depose_nobody` for the first, and the seed for the second. Each failed without its mend.

**Cost.** A holder that truly cannot be reached may be replaced up to 12 s later.
