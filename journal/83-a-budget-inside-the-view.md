# A budget inside the view

**Problem.** "Everything has a bound" was a rule that each piece of code had to remember. A turn ended after 4,096 rows
([entry 38](38-an-engine-for-a-busy-rank.md)), but that was checked between tasks, so one task could take any time. Tests from outside found four that did.

- A user's `while mkdir d; do cd d; done` deposed a holder every 3 s. The balancer's survey read every directory above each
  sampled one, and then walked the whole chain again for each of 2,000 samples.
- The survey put five whole paths into every beacon. With 4,000 long names each, the beacons were too large to send, or stopped the monitors.
- Moving a directory of large files read up to 4,096 rows for each of 1,024 names, in one task, and began again at each cold block.
- Five thousand dead sessions were evicted in one turn, and so they were by each successor.

The simulator saw none of this. Its trees were a few levels deep and its files had three rows, and a turn takes no time there.

## Options
1. **A limit in each loop.** That is what we had: five constants for names and bytes in migration and the drain alone, and none in the survey.
2. **A limit on time.** It needs a clock inside the state machine, and a seed would no longer replay.
3. **Count in the view, and stop a task at one limit.** Nothing can get round it. But a task that is merely stopped is run again
   from the start and stopped again, so this alone turns a deposed holder into work that never ends.
4. **Count in the view, with two limits** (`17a6d2f`). Long work asks `has_room()`, stops at the first limit with a cursor, and goes on in a later
   task. The second limit, four times higher, stops whatever forgot to ask.

I built only the last. A row costs one unit, and one more for each 128 bytes, so the same count bounds a task's time, its record
and its messages: 65,536 units are 8 MiB. A request that reaches the second limit fails with E2BIG and changes nothing. A chore is tried
again, and `status` names it after 20 s. In the simulator, reaching it at all is a broken promise.

Two kinds of task repeat work that fitted a budget once: a replay, and a participant's share of a transaction. They must not stop
short where the original did not, so they get twice the limit. For the same reason, a change whose scan stopped for lack of room is never answered early.

The database refuses a record of over 16 MiB by crashing before it is sent, and the transport refuses such a message. Those are
backstops for work that is not a task. Evictions became tasks, in the lane of migrations. The list of clients is paged, a
blocked request's description is cut off while it is formatted, and a hot path is shown by its last 256 bytes.

## The simulator
Most seeds now run with a turn and a step of 32 units and a limit of 512. After every step it checks each holder's longest turn, largest record and largest
message. Every tenth seed, and all of `--jobs large`, has files of 30 chunks and trees that take several steps, and some have a runaway tree of 280 levels.
`Breach::UnboundedSurvey` takes out the survey's two checks, and both a script and a random seed notice.

It found a mistake of mine at once. A survey that stopped early entered every unread sample in its tree, so the last pass was as large as ever: 588 units in a turn.
Two seeds also built trees deep enough to get ELOOP from a rename, which the reference then had to learn ([entry 36](36-tests-that-were-changed.md)). After that, 2,500 new seeds of `--jobs large` passed.

## Results
These are from a debug build on a machine with a load average of about 100 on 32 cores, so the times are upper bounds.

| Case | Result |
|---|---|
| The runaway `mkdir`, for 45 s | No takeover. Another job waited 0.1 s at most |
| Five hot directories, 4,000 long names down | No takeover, and no beacon refused |
| 3,171 sessions with 4,096 reserved blocks each, evicted together | No takeover. Another job waited 0.4 s at most |

## What is still not counted
A pass over a table in memory is cheap for each entry, and is counted where a session ends and in reports. The passes of the upkeep over all sessions
and grants, and of a beacon over the waiting tasks, are bounded only by the sizes of those tables. A scan over more than about a million uncompacted
tombstones exceeds the limit; the one that `statfs` makes falls back on what the migrations know.
