# E2251. `status` says healthy while `cp` waits for the dead runner of a program that has moved

State: mended

**Found by** a tester, which is a model, on real processes, as it tried the mend of [E2107](bug-E2107-healthy-while-a-start-waits.md). It is no regression: `52e42752` has it too.

**How it showed.** A node died while it ran a program. The file was then renamed or pinned to a rank which that node had never used. `cp` over it waited 45 s, and `status` said `healthy` (P32). With no move it named the client, and after a takeover it warned of an absent one.

**Cause.** Only `is_used` notes who is awaited, and it goes by sessions. This wait comes from `may_run_unannounced`, for an `Arrival` whose client has no session at the rank (`rank/src/programs/unheard.rs`).

**Test.** `the_status_names_a_dead_runner_whose_program_has_moved` is expected to fail.

**Mend.** With [hidden locks](482-programs-are-hidden-locks.md), the new rank asks the runner through the rank of its session, which names it in its status. The case passes.
