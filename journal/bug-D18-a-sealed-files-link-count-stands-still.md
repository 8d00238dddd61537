# D18. A sealed file's link count and ctime stand still

State: open

**How it showed.** A sealed file was given a name outside its tree. That name showed two links, and the one inside still showed one. So `tar` or `cp -a` of both may store two copies.

**Cause.** A tree shows the count and the ctime that each file had when it was marked. That is what lets every client and kernel keep its attributes for good, with no capability and no lease.

**Mend.** None was tried. To show the present count, each link to a sealed file would have to revoke it on every node that has read the tree, or each `stat` would have to ask the rank. Seals exist to avoid both.
Showing it only in pages that are fetched later would make nodes disagree, and refusing the link would break package managers that link from a sealed cache.

**Test.** The case `sealed_files_link_count_stands_still`, which is expected to fail.
