# A300. A node that is cut off for a minute fails its jobs, though nobody wanted anything of it

State: mended

**How it showed.** A mount was cut off for 65 s, while a job had a lock, unsynced writes and a deleted scratch file open. Afterwards a read of that file gave ESTALE.

**Cause.** Ranks evicted every session after 45 s of silence.

**Mend.** [They wait until somebody needs what it holds](195-evicting-for-somebodys-sake.md), or for ten minutes.

**Test.** `a_mount_that_is_cut_off_for_a_minute_loses_nothing`, which fails on `44879182`, and its twin of five minutes. `evictions.rs` in the simulator.
