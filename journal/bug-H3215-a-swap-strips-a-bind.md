# H3215. A swap of two directories strips a read-only bind

State: mended

**Found by.** A tester, which is a model, in an attack on the mends of [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md).

**How it showed.** Another node swapped two jobs' directories in one parent, by three renames. Both jobs then read a file at once, and one lost its bind: in 16 rounds of 45 on a busy node, and 2 of 66 on an idle one.

**Cause.** A new name under the same parent takes no lock, so the table took such a move for done. But if the kernel has another entry at the new name, it only drops that, and asks again. A look-up of the old name in between found nothing in the table, and dropped the entry.

**Mend.** Every move by a look-up is in doubt until it is confirmed. For a second afterwards, a look-up that revalidates the vacant name still counts as being about that directory.

**What is left.** By reading: a look-up that the kernel began before the move, and that reaches the mount only after another directory has been entered at that name. Nothing says which of the two it is about.

**Test.** `a_bind_survives_a_swap_that_two_jobs_meet_at_once` fails with the earlier mends alone. The tester's script lost 0 of 52.

**Cost.** None measured.
