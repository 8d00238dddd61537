# H2322. A program under `.snap` runs only if its caller may read it

State: mended

**How it showed.** `execve` gave EACCES for a program under `.snap` that the caller might run but not read.

**Found by.** A comparison of random access lists with a local disk ([457](457-no-second-trip-for-lists.md)).

**Cause.** That opening was judged like any other for reading.

**Mend.** It needs the right to execute, as elsewhere (`snapshots/reads.rs`).

**Test.** `lists_in_sealed_trees_and_snapshots_are_judged_as_on_a_disk`, which fails on `bec01b4e`.
