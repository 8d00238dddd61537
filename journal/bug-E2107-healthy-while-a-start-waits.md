# E2107. `status` says healthy while a program's start waits for a dead writer

State: mended

**Found by** a tester (a model), on real processes. For starts it came with the mend of [B2103](bug-B2103-half-a-program-is-started.md). An `open` for writing beside a dead runner was hidden in the same way before.

**How it showed.** Each start of the program hung for 45 s, with no warning, and nothing named the client to evict.

**Cause.** The client asks again and again, and each query is answered at once. So no request waits at the rank.

**Mend.** The rank notes for how long each silent rival has been asked about without a break. After 5 s `status` names it, until the asking ends (`waits_for` in `rank/src/programs/mod.rs`). `rankfs blocked` still lists no request, since there is none.

**Cost.** One entry in memory for each such rival.

**Test.** `programs::the_status_names_a_silent_rival_while_somebody_waits_for_it` among the rank's tests, which failed before.
