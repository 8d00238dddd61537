# A64. A client that is refused on purpose stalls a file's writers

State: mended

**How it showed.** In the simulator, one client kept naming a wrong version of a file. Another, which tried to change that file 600 times in 30 s, got 3 changes through.

**Cause.** Since the mend of [A38](bug-A38-slow-writer-starves.md), every refusal began a new turn.

**Mend.** A turn is never renewed, and is followed by as long again in which the file has none, whoever asks (`rank/src/rank/overtaken.rs`).

**Test.** `a_client_that_is_refused_on_purpose_leaves_others_half_of_the_time`, in `sim/tests/sim/overtaken.rs`.

**Cost.** A slow client needs a few more tries. A hostile one that may write the file can still take half of the time, in spells of up to 6.4 s.

**Review.** From reading only. No run of refusals gives a turn without as long a rest, even if two sessions take turns, and no change waits over 12.8 s. A hostile writer can keep the one place for a loser, so that an honest slow one never gets a turn; it could as well empty the file.
Someone else saw the test fail with the rest between turns taken out.
