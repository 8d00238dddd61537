# H2300. A removed list still lets its user in

State: mended

**How it showed.** It was never released. In a whole run of CI, `a_new_list_counts_at_once_beside_stats` saw a friend let into a directory just after another node had removed the list that named it.
With each of the mount's answers delayed by a millisecond, that happened after about a third of the removals, once the name inside was lent.

**Cause.** The kernel still had the [wide mode](457-no-second-trip-for-lists.md). It drops an answer if the inode has been touched since it asked, and then judges by what it has. Without lists only one late answer can do that, which a second walk covers.
But each `stat` that was under way could send a notice. The mount renewed the kernel's mode and judged for it only if the *new* mode was wide, or the inode had a list.

**Mend.** One rule, whatever the inode has now: if it has had a wide mode, and the kernel has not surely taken in the latest, the helper makes it do so. If that fails, the mount judges each check as if the kernel allowed everything. No answer is stored meanwhile.

**Test.** `a_removed_list_lets_nobody_in_though_the_mounts_answers_are_slow`, which failed three times of three without the mend.

**A wrong refusal, found beside it.** With the mount's `openat` delayed, the friend was once *refused* just after a list was added, in about 500 turns. By my reading, a `stat` from before the change had sent its notice late and marked the kernel's mode as out of the helper's reach.
Each later `stat` then spoilt the wide answers. Such a notice now only has the helper try again, and nobody goes on before a try has counted or 2 s have passed. After that 978 delayed turns had no wrong answer, which is too few to prove it, and no case stages it.
