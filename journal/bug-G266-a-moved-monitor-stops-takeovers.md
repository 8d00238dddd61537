# G266. A moved monitor leaves `status` healthy, and then no takeover comes

State: mended

**How it showed.** One monitor got a new address, and the three were restarted. After the loss of another, and then of a holder, no takeover came in 60 s.

**Cause.** Servers went on dialing the old address, so only one living monitor could miss the holder.

**Mend.** See [182](182-the-map-lists-the-monitors.md).

**Test.** Four tests in `tests/cluster/monitors.rs`, and `a_broken_path_that_would_stop_a_takeover_once_a_monitor_has_died_is_named`. The same steps by hand gave no takeover in 30 s on `44879182`.

**Cost.** The rank map has a new format.
