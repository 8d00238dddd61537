# E16. If the local store's folder vanishes for an instant, that is taken for damage

State: mended

**How it showed.** The folder was moved away and straight back, again and again. The rank stopped as damaged, and in 2 runs of 8
its journal was deleted.

**Cause.** Every operation went by the folder's path, and took ENOENT for proof that an object was gone. A look at the folder
before and after did not see an absence in between.

**Mend.** The folder is opened once, and every path leads through that descriptor, by `/proc/thread-self/fd`. The folder's own
path is still looked at, so its absence is an outage as before, and so is another folder in its place. Without `/proc` the store
goes by the path, and has the old weakness.

**Test.** `a_folder_that_keeps_vanishing_for_an_instant_is_only_an_outage` in `crates/testbed/tests/stores/local.rs`.

**Cost.** Each operation walks a few more steps of a path, and makes two more calls of `stat`. Not measured. The store's disk
cannot be unmounted, except lazily, while a process has it open.
