# H1520. A revoked monitor is trusted by all that dial it

State: open

**How it showed.** A monitor was stopped, revoked and started again. The holders reported to it, with their busiest paths, and a client took its rank map.

**Found by.** A tester, which is a model, on real processes.

**Cause.** Only accepted connections are checked against the revocations.

**Mend.** A monitor that finds its own credential revoked now exits.

**What is left.** One that does not know it, or has been changed not to care, is still trusted if it listens at a listed address. Take that address off the list of monitors.

**To try.** Dialers could check the name of whom they reach. Clients get no list of revocations, so the map would have to name revoked monitors. A client that reaches no other monitor could still not know. Not built.

**Test.** `a_revoked_monitor_exits` failed on `938540b6`. The other case of H1520 is expected to fail.
