# A3059. An unlock keeps back what a child wrote before the lock was taken

State: mended

**Found by.** Three testers (models), each by itself.

**How it showed.** A worker wrote a batch and kept its file open. Its parent locked an index, listed the batch, and unlocked. The next holder found the entry, and an empty file.

**Cause.** Earlier writes were passed on only for the taker itself, on purpose, so that a scheduler's unlock would not wait for its tasks. The guide promised all that the job had written.

**Mend.** The exception is deleted.

**Test.** `an_unlock_passes_on_what_a_child_wrote_before_the_lock` fails on 0.3.0.

**Cost.** A scheduler's unlock commits its tasks' open outputs on that node, and waits if their rank is down.
