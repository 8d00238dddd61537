# C83. A failed move is tried again in a slow second walk, and gives ESTALE

State: mended

**How it showed.** In seed 156020 of [journal 156](156-an-outside-check-after-the-second-mends.md), an `opendir` of a directory that another node had just moved waited 2 s for a takeover, and then gave ESTALE.

**Cause.** If the kernel cannot move its entry ([C15](bug-C15-rename-sees-an-old-ancestor.md)), it walks the path once more. The mount remembers that of a thread for only a second, so after a longer wait it tried the move again, with no walk left.

**Mend.** A look-up that finds that the last move of this directory has failed tries no other (`mount/src/ops/moves.rs`). The second itself gave way to a condition with [C160](bug-C160-a-slow-walk-through-two-moves-gives-estale.md).

**Test.** The case `a_slow_second_walk_gives_estale`. Without the mend 115 of its 200 listings failed.

**Cost.** The directory then gets a second entry in the kernel, as it did in a quick second walk.

**Review.** Somebody else ran the trials in the reviews of [C80](bug-C80-mkdir-of-a-moved-directory-gives-estale.md) and [C81](bug-C81-two-reasons-to-walk-again.md), on a machine that was overloaded seven times. None gave ESTALE.
