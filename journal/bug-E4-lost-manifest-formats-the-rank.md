# E4. With its manifest and marker lost, a rank is formatted anew

State: mended

**How it showed.** A rank's manifest and its object `formatted` were both lost. The next holder made an empty rank, and deleted
all the tables as garbage.

**Cause.** Those two objects were the only evidence that the rank had existed.

**Mend.** A rank is formatted only if the monitors do not know it to have served
([E1](bug-E1-journal-that-went-back-is-served.md)), and a listing shows none of its tables, ledgers or written segments. `journal
verify` takes its ranks from a listing, and so reports one that has lost its manifest.

**Test.** `a_rank_is_not_formatted_beside_its_own_objects` in `crates/database/tests/database/damage.rs`, and
`a_rank_that_has_served_is_not_formatted_even_if_nothing_of_it_is_left` in `crates/sim/tests/sim/lost_history.rs`.

**Cost.** A new rank lists the metadata pool once before it serves. Not measured.

**Review.** Read for a false stop after a death at each step of formatting, and after a restore. None was found.
