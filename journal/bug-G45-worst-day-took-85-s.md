# G45. On an overloaded machine, the worst day took 85 s and cost a healthy server its rank

State: mended

**How it showed.** `rankfs bench worst-day --store rados --seed 901`, at `5711b2c`, stalled for 84.5 s, where the promise is 60. The replay alone took 61.8 s, and one healthy server was deposed, apparently just after it had become active. No answer was wrong, and no live client was evicted.
The machine had 32 cores and a load of 130 to 150, since the whole test suite and other checks ran beside it.

**Found by.** The benchmarks of the last mends.

**Cause.** The scenario keeps freezing a deposed server, three turns in four, and that is its only spare until the cold standbys have started. If that server was given the long journal, it replayed at a quarter of the speed,
and nothing passed the rank to a sound server that had read the journal long before. Once it was active the scenario left it frozen, so it was deposed and counted as healthy.
That fits the replay of five times the usual length, and the deposal just after it. The first run's logs are gone, but the same came on demand, in 3 of 3 runs, by stopping the first successor for 4 s. It also came by itself on two starved cores.

**Mend.** In the monitors, by [231](231-judging-by-service.md). The scenario is unchanged. A server that stutters is the last choice, a successor's pause is waited out if there is no better, and a replay that limps or is overtaken goes to a sound standby.

**Test.** The cases `worst_day_survives_a_pause_of_the_successor` and `a_starved_replay_goes_to_a_warm_standby`, and `service.rs` among the monitors' tests. The full size was not run again under such a load.
