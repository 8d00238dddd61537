# C37. A confined mount loses an open directory that leaves its path

State: open

**How it showed.** A job on a confined mount had a directory open, and an administrator moved that out of the credential's path. The job's calls there gave EACCES.

**Cause.** The rank checks the path at each request. Only files have tokens.

**Mend.** None was built, since it would open a door: with a token for a directory, a credential would keep all that is ever put there, which is [H11](bug-H11-a-files-token-opens-a-directory.md), and moving it out would no longer take it away. Let jobs end before moving their directories out.

**Test.** The case `confined_mount_loses_a_directory_that_leaves_its_path`, which is expected to fail.

**Cost.** None.
