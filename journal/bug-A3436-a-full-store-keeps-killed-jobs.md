# A3436. On a full store some calls cannot be killed, and a killed job's locks stay

State: open

**Found by** a model that listed the open bugs, by reading the guide.

**How it showed.** An exit, an `msync` or a `munmap` that waits for room cannot be killed. A job that is killed before its exit goes, but its locks stay until there is room, or until damage is mended. Only [the guide](../docs/faults.md#a-full-store) said so.

**Cause.** The kernel waits for a write-back and for an exit's flush with no regard to signals. The mount holds them, and the locks, so that no later step or next holder misses accepted bytes.

**A mend to try.** None is known that loses nothing. The locks could go if the held bytes were first kept somewhere else, such as the store's reserve.

**Test.** `a_job_whose_exit_waits_for_room_can_be_killed` is expected to fail. The cases in `cases/store/full.py` and `full_mappings.py` rely on these waits.
