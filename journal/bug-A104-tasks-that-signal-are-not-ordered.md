# A104. A task that is told of another's copy by a file or by their parent does not wait for it

State: open

**How it showed.** Two tasks of one job ran side by side. One copied a file to a stalled rank, made a flag on a local disk, and stayed. The other saw the flag and removed the original at once. A pool whose workers first copy and then remove is placed alike.

**Cause.** The mend of [A60](bug-A60-tasks-wait-for-each-others-rank.md) lets such tasks go on after 20 ms, which brings back that much of [A7](bug-A7-second-half-of-a-lost-sequence.md). The copy is lost only if its rank's holder and witnesses die, and the node then dies or is evicted.

**Why it is left.** The case of A60, `task_waits_for_the_dead_rank_of_another`, has the same two tasks and the same flag, and must go on. The mount cannot know whether the file that is removed is the one that was copied, so one of the two must fail. Have the task that copies sync its copy before it tells anybody.

**Test.** The case `task_that_is_told_by_a_file_removes_an_original_too_soon`, which is expected to fail.
