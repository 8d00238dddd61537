# E7. `abandon-tail` gives up many appends where it promises one

State: mended

**How it showed.** With the last segment cut short by half, `abandon-tail` gave up about 1,000 synced appends.

**Cause.** Whatever followed the last sound frame counted as the last append.

**Mend.** It goes on only if the damaged bytes are shown to be one frame, by the length or the checksum in its header. Otherwise
it refuses, and says how many bytes they are and how many records they are known to have had. `--any-length` gives them up all the
same, since the only other way out is a backup, which loses more.

**Test.** `consent_to_lose_one_append_loses_no_more` in `crates/database/tests/database/damage.rs`.

**Cost.** None.

**Review.** The last 900 bytes of a journal of 50 synced changes were zeroed, and `abandon-tail` refused to give them up as one append.
