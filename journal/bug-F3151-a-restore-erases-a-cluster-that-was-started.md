# F3151. A stalled restore erases a cluster that was started meanwhile

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A restore was paused after its last look for daemons. The cluster was started and used. The restore woke, erased that, and exited with 0. Its undoing lacked the later work.

**Cause.** It closed the pool only after it had looked.

**Mend.** A restore marks the label before it reads anything. Whoever opens the pool takes the mark off, and the restore closes the pool by a swap, which then fails. See [680](680-fencing-the-commands-that-delete.md).

**Test.** The case of F3151, which fails on 0.3.0, and `mount::interruptions`.

At first a mere `rankfs check` ended a restore too, which a tester found. Commands that only read now leave the mark alone. That is `a_check_does_not_end_a_restore`.
