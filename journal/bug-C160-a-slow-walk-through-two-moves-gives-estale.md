# C160. A slow walk through two directories that have moved gives ESTALE

State: open

**How it showed.** In seed 157040 of [journal 157](157-an-outside-check-after-the-third-mends.md), a read of a file by its path waited 1.4 s for a takeover, and gave ESTALE. Another client had just moved two directories on that path, and given two of them new owners.
Seed 157015 had the same after a move and a wait of 1.8 s, but its mount was evicted too.

**Cause.** By reading, and by the case below; the runs' records do not show the kernel's requests. If the kernel cannot move its entry for a directory, it walks the path once more, and only once. The mount remembers that a thread is on its second walk for just a second (`has_a_second_walk` in `mount/src/kernel/moves.rs`).
[C83](bug-C83-a-slow-second-walk-gives-estale.md) keeps it from trying the same directory again. But after a longer wait it tries the next one on the path, and that failure reaches the caller. The pairs of [C81](bug-C81-two-reasons-to-walk-again.md) go by the same second.

**Test.** The case `a_slow_walk_through_two_moved_directories_gives_estale`, which is expected to fail. All 200 of its listings failed, and so they did at `8c7dbf9`. It shares its steps with the case of C83, which still passes.
