# B2250. A running program that has moved is overwritten though the monitors vouch for its node

State: mended

**Found by** a tester, which is a model, on real processes, as it tried the mend of [B2105](bug-B2105-an-appellants-program-is-overwritten.md). It is no regression: `52e42752` has it too.

**How it showed.** A node ran a program, and then reached only the monitors. Another node renamed the file to a rank which the first had never used, or its directory was pinned there. `cp` over it succeeded 45 s later. The job died of SIGSEGV once its node was back, and that node was never evicted (P81).
With no move, with a takeover, or if the node had a session at the new rank, `cp` gave ETXTBSY and the job lived.

**Cause.** The new rank knows such a runner only as an `Arrival`. `sweep_unheard` in `rank/src/programs/unheard.rs` drops that after `EVICT_AFTER` by the clock. Appeals reach only sessions, and the node has none there.

**Test.** `an_appellants_program_stays_busy_when_it_moves` is expected to fail. It takes a minute, and is run by hand.

**Mend.** The runner's [hidden lock](482-programs-are-hidden-locks.md) moves with the file, and stands for as long as its session at the old rank. The case now has `cp` wait for 100 s, and get ETXTBSY once the node is back.
