# A41. An unlock leaves behind what a child stored through an inherited descriptor

State: mended

**How it showed.** A job opened a file, took a lock and started a worker, which mapped that descriptor and stored to it. After the job's unlock, another node read the old byte.

**Cause.** The mend of [B3](bug-B3-unlock-leaves-mapped-pages-behind.md) looked at the mappings of holders and openers only, and the worker was neither.

**Mend.** An unlock writes back every file that its job opened for reading and writing, and of which the kernel may have pages. If others have such files, it looks for those in the mappings of all the job's processes,
which it finds through `/proc/PID/task/*/children`. If that takes over 100 ms, it takes all that the user or root opened.

**Test.** `an_unlock_passes_on_a_childs_stores_to_a_file_that_it_inherited` and `an_unlock_passes_on_a_childs_stores_to_a_file_from_outside_the_job`.

**Cost.** Before Linux 6.6, where `read` uses those pages too, such a file is read again after each of its job's unlocks. While a stranger on the mount has a file mapped for writing, each unlock reads `/proc` for each process of its job. Not measured.

**Review.** The first mend missed a descendant's mapping of a descriptor that came from outside the job. The second test staged that.
