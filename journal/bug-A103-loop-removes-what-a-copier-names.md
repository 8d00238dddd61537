# A103. A shell's loop removes originals before their copies are safe

State: mended

**How it showed.** In `while read name; do rm $name; done < <(copier)`, each `rm` went on although the copy's rank was stalled. An eviction would have left neither file.

**Cause.** The mend of [A60](bug-A60-tasks-wait-for-each-others-rank.md) took the two for unrelated tasks. It looked only for a pipe that a task has of its own, and here `rm` has the shell's.

**Mend.** A task also waits for one whose standard output it can read, by any descriptor (`mount/src/tasks.rs`).

**Test.** The case `loop_that_reads_a_copiers_output_still_waits`.

**Cost.** A look at the task's descriptors, once a call has waited 20 ms for a task whose output is a pipe.

**Review.** Its case passes. From reading, a named pipe is not noticed, which leaves such a loop to the mend of [A104](bug-A104-tasks-that-signal-are-not-ordered.md).
