# G7. With the first name server dead, no connection ever completes

State: mended

**How it showed.** Each look-up took 5 s. No takeover ended, live clients were evicted, and no new mount worked.

**Cause.** The 3 s to connect included the look-up. Most machines give a dial up even sooner, so a longer limit would not have been enough.

**Mend.** A look-up runs to its end on a thread of its own, and the process keeps its answer (`net/src/transport/names.rs`). Later dials look again, and use the last answer if that takes over 100 ms or fails.

**Test.** `names::tests` in `net`, and the case `dead_first_name_server_stops_takeovers`.

**Cost.** With a slow name server, a name that has moved costs some failed dials.

**Review.** Reading it found that a name's second address may never be tried: [G25](bug-G25-one-dead-address-hides-the-others.md).
