# A3051. `done` comes before the output of a step that a signal has ended

State: mended, but for [A3061](bug-A3061-a-script-that-looks-like-a-scheduler.md)

**Found by.** A tester (a model), with `timeout 1 step out; touch done` beside a store that stalled for 3 s.

**How it showed.** Another node found `done`, and read none of the bytes whose `write` had returned. `sync done` returned at once, with them still only in the node's memory.

**Cause.** Steps kept their order because each `close` waits for its commit. A killed process is let go without that, and nothing else waited for its bytes.

**Mend.** Each step first commits the files of the writers that have left its script ([journal 660](660-who-waits-for-a-killed-step.md), `mount/src/live/leavers.rs`). While those bytes are held it gives their error. Removals and truncations never wait.

**Test.** The cases of this number in `cases/contents/exits_and_kills.py`. All fail on 0.3.0 but one, which shows that other jobs do not wait.

**Cost.** A script whose killed step wrote to a rank that is down waits for that rank at its next step. Journal 660 has the time of a call.
