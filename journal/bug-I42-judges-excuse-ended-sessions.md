# I42. Two judges excuse an ended session that no fault explains

State: mended

**How it showed.** By reading. In `rankfs chaos`, one long silence of a client excused every later eviction of it. The simulator took a change that failed with `SessionEnded` for one that had not happened, even if its client had never been evicted.

**Found by.** A reviewer of the mends of [I3](bug-I3-an-eviction-in-the-last-step.md) and [I14](bug-I14-chaos-blames-a-client-that-could-not-hear.md).

**Cause.** Chaos looked for a fault from the start of the run. The simulator asked for no cause.

**Mend.** Chaos wants a fault since that rank's last eviction of the client. The simulator wants an eviction. Both only take an excuse away.

**Test.** `one_silence_excuses_one_eviction_by_each_rank`, among chaos's tests. The simulator's new demand has no test of its own.

**Cost.** None.

**Review.** By reading, both judges are stricter and excuse nothing new. A run of chaos with 21 takeovers and 19 evictions, on a busy machine with `--starved`, and 200 seeds of the simulator gave no false alarm.
