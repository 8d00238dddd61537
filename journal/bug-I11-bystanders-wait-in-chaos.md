# I11. `rankfs chaos` fails on a busy machine, by its bystanders' waits

State: open

**How it showed.** In the runs of [journal 154](154-an-outside-check-after-the-first-mends.md), some calls that no fault excused took over 250 ms, often in the first two seconds. It had been seen before the mends too.

**Cause.** In these runs at least, mostly want of processors. In one, each mount's threads had run for under 4 s and waited over 80 s for a core, about 3 ms at each wake-up, and the servers fared alike.
It also happens with no job but the bystanders and no fault but kills of standbys, so it takes neither a flood nor a takeover. Whether any of it remains on a quiet machine is not known.

**Mend.** None. The limit was left as it is. Look at the other findings of such a run, or pass `--starved`.

**Test.** The case `chaos_finds_bystanders_waiting`, which is expected to fail, and may pass on a quiet machine.
