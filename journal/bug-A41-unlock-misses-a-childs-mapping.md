# A41. An unlock leaves behind what a child stored through an inherited descriptor

State: mended

**How it showed.** A job opened a file, took a lock and started a worker, which mapped that descriptor and stored to it. After the job's unlock, another node read the old byte.

**Cause.** The mend of [B3](bug-B3-unlock-leaves-mapped-pages-behind.md) looked at the mappings of holders and openers only, and the worker was neither.

**Mend.** An unlock writes back every file that its job opened for reading and writing, and of which the kernel may have pages. `/proc` is read only for files that others opened.

**Test.** `an_unlock_passes_on_a_childs_stores_to_a_file_that_it_inherited`.

**Cost.** Before Linux 6.6, where `read` uses those pages too, such a file is read again after each of its job's unlocks. Not measured.

**What is left.** A descendant's mapping is still missed if the descriptor came from outside the job, and no holder has it mapped. It must call `msync` or `munmap`.
