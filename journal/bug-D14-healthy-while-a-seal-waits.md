# D14. `status` says healthy while a seal waits for a dead client

State: mended

**How it showed.** A mount was killed. A seal on another, and a reader behind it, waited 41 s.

**Cause.** The sealer polls, so none of its calls waits long, and a rank did not report its census of writers.

**Mend.** After 8 s the rank says whom that census waits for.

**Test.** `sealing::a_rank_says_whom_a_seal_waits_for` in the simulator, and the case.

**Cost.** None known.

**What is left.** The wait itself. A seal must hear from every client that has not been evicted.

**Review.** With a paused mount, `status` warned while the seal waited, also after a takeover, and was healthy once the mount was back.
