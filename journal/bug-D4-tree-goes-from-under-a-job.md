# D4. A removed tree vanishes under a job that entered it before the seal

State: mended

**How it showed.** A job worked in a directory of a tree, which another node sealed and removed. Its files were gone within seconds.

**Cause.** The mount held a top only if a look-up had shown it to be one.

**Mend.** The census names removed trees. A mount whose kernel has such a top, from whenever, holds it until the kernel lets go (`mount/src/sealed/trees.rs`).

**Test.** The case `removed_tree_goes_from_under_a_job`.

**Cost.** A tree that some node had only looked at is freed a round later.

**The rest.** If another node had moved the job's directory into the tree, the kernel had it under its old parent, and the top was not held. Now, for each tree that a census names, a mount checks once that each of its kernel's directories still has its name, and climbs from those that do not. It claims the tree meanwhile. The case `removed_tree_goes_from_under_a_job_that_was_moved_into_it` failed before. So every tree is freed a round later, and not while a rank that such a check needs is down. The check costs a request for each directory whose name the client has not cached.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.

Another reviewer saw `removed_tree_goes_from_under_a_job_that_was_moved_into_it` fail with the old program too. It is run by hand because it waits for 30 s.
