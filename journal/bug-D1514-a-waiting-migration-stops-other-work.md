# D1514. A migration that waits stops its rank's imports, other migrations and the freeing of sealed trees

State: mended

**How it showed.** A pin of 1,500 directories waited for a silent rank, or for room. An import then hung, and `seal --remove` freed nothing, so a full store stayed full.

**Found by.** A tester, which is a model, on real processes.

**Cause.** All work of the table of exports shared 1,024 places, and a task that waits keeps its place.

**Mend.** Counts, the migrations to each rank, and the rest each have their own places (`rank/src/background/places.rs`). When a full lane has not moved for 2 s, the scan reads past its rows.

**Test.** The case of D1514, which failed on `938540b6`.

**Cost.** While a large migration waits, its rank keeps scanning the rows that are queued.
