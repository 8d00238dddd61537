# G50. `rank handover` waits two minutes for a handover that was called off

State: mended

**How it showed.** The only standby hung and then died while it should have caught up. The monitors called the handover off, and the command waited out its two minutes before it said that it gave up.

**Found by.** A reviewer of the mend of [I40](bug-I40-a-stall-calls-a-handover-off.md).

**Cause.** The command waited only for a new epoch.

**Mend.** It fails, and says why, once the rank has been active in its old epoch with no handover for 10 s. That leaves time for a monitor that had not heard of the order.

**Test.** The case `handover_that_is_called_off_waits_on`, which fails without the mend.

**Cost.** None.

**Review.** The case fails on the old program and passes. In nine handovers during which a monitor was paused, each of the three in turn, none was wrongly said to be called off.
