# A successor must not die as its predecessor did

**Problem.** A successor finds its background work in the same rows as its predecessor. So a survey that took too long deposed one holder after
another, every 3 s. [The budget](83-a-budget-inside-the-view.md) mends the tasks that we know of, but a bug that loops or panics without reading a row
would still use up every standby, and `status` would not say why.

## Options
1. **Journal each task before it runs,** and let a successor look at what was open. It catches every kind of death, but costs each step of a migration a commit, and runs them
   one at a time. And during a drain some task is always open, so any ordinary crash would accuse an innocent one.
2. **Do that only for a while after an unclean takeover.** The first death teaches nothing, the second names a suspect, and it takes a third to confirm it, so the
   fourth holder serves. Every ordinary takeover slows migration, and a task that comes round after the probation is never found.
3. **Let the dying process say it** (`919ba9e`). The holder shows the name of the running task in memory. A watchdog thread that sees the same run for 1 s writes the name to the store. A panic
   inside a task waits for the watchdog before it aborts. Nothing is written while all is well, and a crash from outside accuses nobody.

I built only the third. A task is set aside once two holders, at most four epochs apart, have reported it. One report is not enough, since a machine that
swaps can stall anywhere. The watchdog counts its own looks and not the time, so a stopped process accuses nobody either. A server that has hung for 5 s exits, so
that its supervisor can start a fresh standby.

A name says what the work is and on which inode, so one directory's migration or one file's purge is set aside while the others go on. Evictions and checkpoints have no name and are
never set aside. `rankfs rank resume` clears the reports.

## A race that I first got wrong
I assumed that a report would be stored before the successor looked. The monitors replace a silent holder after about a second, which is also when its watchdog
speaks, and on real processes the successor was active 0.1 s before the report. A quicker watchdog would accuse sound tasks on a busy machine. Instead, a successor that finds one recent report holds that
task for 2 s and reads again. It finds the first holder's report at the latest, so the third holder survives.

Setting one migration aside also made every `rankfs pin` wait for ever, since that command waits until its rank has no migration left. Those that are set aside no longer count.

## Result
With a hang planted in the move of one large directory, on real processes with two standbys and an overloaded machine, `status` named the task after 6.8 s and 4.9 s in two runs. Each had two takeovers, and
another job's longest wait was 1.3 s. `tests/cluster/quarantine.rs` plants a hang, and a panic, in the survey.

## Work that is stuck
A task can also fail to progress without harming its holder. Each step is a task of its own, so a step that is 20 s old is stuck, and `status` says what it waits for. That
is longer than a dead client's cache lease. A drain whose passes change nothing for 20 s is reported too.

## What it does not catch
A holder that is killed at once, by a segmentation fault or for lack of memory, says nothing. Nor is a client's request or a peer's transaction ever set aside: those are checked on arrival and bounded by
the budget. With a single standby and nothing to restart servers, the second death leaves no third holder.
