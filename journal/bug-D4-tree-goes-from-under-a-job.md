# D4. A removed tree vanishes under a job that entered it before the seal

State: partly mended

**How it showed.** A job worked in a directory of a tree, which another node sealed and removed. Its files were gone within seconds.

**Cause.** The mount held a top only if a look-up had shown it to be one.

**Mend.** The census names removed trees. A mount whose kernel has such a top, from whenever, holds it until the kernel lets go (`mount/src/sealed/trees.rs`).

**Test.** The case `removed_tree_goes_from_under_a_job`.

**Cost.** A tree that some node had only looked at is freed a round later.

**What is left.** If another node moved the job's directory into the tree, the kernel has it under its old parent, and the top is not held. Finding that out would take a query for each directory that the kernel has, at each removal. The case `removed_tree_goes_from_under_a_job_that_was_moved_into_it` shows it.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
