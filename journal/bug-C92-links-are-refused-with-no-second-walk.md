# C92. `link` is refused for a file that has a name, where the kernel would not walk again

State: mended

**How it showed.** [Journal 71](71-the-link-count-that-the-kernel-keeps.md) foresaw it. On a mount that could not see its callers, a file that was being written gained a name on another node and lost its first here. 16 of 100 links to its descriptor then gave ENOENT.

**Cause.** The kernel counted the removal against an old count of one. The remedy was a stand-in, which needs a second walk by a thread that the mount can tell from others.

**Mend.** Where the count is in doubt and no stand-in is given, the mount makes the removal and then asks whether the file still has a name. If so the helper looks it up, which gives the kernel a spare link, before the removal is answered (`mount/src/ops/removals.rs`).
That also serves the kernel's own threads, and one whose second walk is spent.

**Test.** The case `an_unseen_callers_link_is_refused`, which fails without the mend. Only unseen callers were staged.

**Cost.** One more request to the rank for such a removal, which for an unseen caller is each that follows a `stat` within a second. It waits a second at most, after which the look-up comes late. Not measured.
Which counts are in doubt still rests on that entry's guess about scheduling, and on writes being all that spoils a look-up often. No refusal for those reasons has been seen or staged.

**Review.** Somebody else read the mend for waits under the kernel's locks, and found only the bounded one. They ran its case again, and no link was refused.

**A second mend.** The case still had one refusal now and then. The timer and the guess above were suspected, both wrongly: 800 links at a load of 190 had none. A trace showed the refusal in the first round, after an `unlink` of 45 ms. That round's write is the only one that lengthens the file.
Until a write is known to have ended, the kernel is made to discard each look-up's answer, and so it discarded the helper's. But a removal holds the file's lock, so the write has ended, and the mount now notes that. The helper also reports the count that the kernel then has, and looks again while that is one.
`an_unseen_caller_can_link_a_file_that_has_just_grown` lengthens the file in each round. Without the mend, a shorter form of it was refused 8 links of 10. It costs nothing more unless a look-up is spoilt.

**What is left,** after that attempt: a helper that is over a second late. The removal has been made, so it cannot fail. Nor can it wait for good, since the helper may need the lock of the mount's top, which this very call may hold. The `link` works once the helper has run. `an_unseen_caller_can_link_a_file_though_the_helper_is_late` is expected to fail.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
