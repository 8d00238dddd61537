# B3. An unlock leaves stores through a mapping behind

State: mended

**How it showed.** Under `flock`, the next holder missed a mapped store, and its own synced byte was then undone.

**Cause.** Dirty pages are in the kernel alone, which does not write them back for an unlock.

**Mend.** Before an unlock, the mount has the kernel drop the pages of the files that the lock's job has mapped as shared, which writes the dirty ones back. It finds those in `/proc/PID/maps`. If it cannot, it takes all that the user has open for reading and writing.

**Test.** `an_unlock_passes_on_stores_through_a_mapping`, `an_exec_that_closes_a_locked_file_does_not_wait_for_itself`, and the case `unlock_leaves_mapped_pages_behind`.

**Cost.** A mapped file that is open for writing is read again after each of its job's unlocks. Not measured.

**Review.** A child's mapping of an inherited descriptor was missed: [A41](bug-A41-unlock-misses-a-childs-mapping.md).
