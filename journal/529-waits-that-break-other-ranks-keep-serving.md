# 529. The waits that break "other ranks keep serving"

**Question.** Can any more be done for the four known waits in which one rank's death holds up work that does not need it? I read each entry's argument again, and **changed nothing.**

| | What is left | Why it stays |
|---|---|---|
| [G39](bug-G39-a-handle-waits-for-the-rank-that-it-has-left.md) | A change that has been sent to the dead rank | Only that rank's journal knows whether it was made |
| [G1705](bug-G1705-one-waiting-rename-stops-all-others.md) | A rename that has the kernel's lock when its rank falls silent | The lock is the kernel's, and failing the rename would be a wrong answer |
| [D16](bug-D16-one-jobs-stuck-changes-stop-its-users-others.md) | Dozens of jobs whose changes are all stuck | A sent change keeps its place, and places are finite |
| [G28](bug-G28-a-holder-dies-with-its-witness.md) | A client that dies with its holder and its witness | A successor cannot tell a dead client from a silent one |

The first three last for one takeover if there is a standby, so [526](526-the-writes-of-a-takeover.md) shortens them. G28 does not gain.

The stalls of a purge and an import under steady deaths ([G2340](bug-G2340-steady-deaths-stall-a-purge.md)) did not show in one run each of their scripts.
