# E1214. With the monitors down, a repair gives up what the holder has

State: mended

**Found by** a tester (a model), with `tools/repair-without-monitors-loses-what-the-holder-has.py`.

**How it showed.** A rank with a damaged journal still took synced writes. `repair --yes` fenced it, and lost three synced files that it had in memory.

**Cause.** No answer from the monitors was taken for a stopped cluster. Likewise a server that failed to save its cached rows got only a warning.

**Mend.** For each rank that no monitor calls active, and whose journal does not end in a handover, the repair watches its segments and fences for 3 s. If they move, it has a holder. So it has if the address in the stored map takes a connection, as a frozen server's does. A holder that cannot be made to store what it has ends the repair, with that rank untouched. The rank map is mended before that, since the monitors may be waiting for it. A machine that reaches neither the store nor the administrator still looks like a dead one.

**Test.** `a_repair_without_monitors_takes_nothing_from_a_holder`, and `a_repair_takes_nothing_from_a_holder_that_is_frozen`.

**Cost.** 3 s for each repair of a damaged cluster that was killed, or has a stopped rank.
