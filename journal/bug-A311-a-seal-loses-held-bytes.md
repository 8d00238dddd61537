# A311. A seal loses the bytes that are held for a full store

State: mended

**How it showed.** A file's `close` gave ENOSPC, with 3 MiB held. `rankfs seal` then succeeded, and the file stayed empty for good.

**Cause.** Only openings counted in the census of writers.

**Mend.** A file with held bytes counts as open for writing.

**Test.** `tree_with_held_bytes_is_not_sealed`.
