# A121. New maps let a holder that no monitor hears take away a lock that is still trusted

State: mended

**How it showed.** In the simulator. A holder with no standby could hear the monitors, but they could not hear it, and a client was cut off from it. The rank map changed every second. The holder evicted the client
and gave its lock to another, while the monitors told the client that it had no reason to doubt.

**Cause.** The mend of [C56](bug-C56-a-dead-ranks-lock-stops-other-jobs.md) has a holder take a monitor's orders for an answer to its beacons. But each new map was sent unasked, and let it count two more seconds of its clients' silence.

**Mend.** A monitor sends a new map to a rank's holder only if it is hearing that holder. Otherwise the map goes in answer to the next beacon (`monitor/src/watch.rs`). One that has lost its rank is told at once, as before.

**Test.** `new_maps_do_not_let_a_holder_that_no_monitor_hears_take_a_trusted_lock_away`, in the simulator.

**Cost.** Such a holder keeps its old map, as one that is cut off both ways does.

**Review.** A reading of the change found no fault, and its test passed once more. No other attack was staged.
