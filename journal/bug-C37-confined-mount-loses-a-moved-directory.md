# C37. A confined mount loses an open directory that leaves its path

State: closed: the rest is no wrong answer

**How it showed.** A job on a confined mount had a directory open, and an administrator moved that out of the credential's path. The job's calls there gave EACCES.

**Cause.** The rank checks the path at each request. Only files have tokens.

**Mend.** None is possible without a worse defect. A credential with a path is promised to reach nothing outside it ([Security](../docs/security.md)), and the case asks it to make a file outside. A rank cannot tell a job that has the directory open from a hostile node that says so, since all that it has is the node's word. So whatever let the job in would let any holder of the credential keep every directory that it had once been shown, with all that is ever put there. That is [H11](bug-H11-a-files-token-opens-a-directory.md). A disk can allow it because it trusts its kernel. Let jobs end before moving their directories out.

**Test.** The case `confined_mount_loses_a_directory_that_leaves_its_path`, which is expected to fail.

**Cost.** None.

**Review.** Somebody else looked for ways round, by reading. A token for the directory, even one that expires, reaches outside the path for as long as it lasts. To refuse or delay the move while the directory is open lets a hostile node keep an administrator from ever taking it away. So the argument stands.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
