# C1006. io_uring's calls lose their groups after a drop of privileges

State: mended

**How it showed.** A service used its ring as root and became a user. That ring then got EACCES in its group's directory.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/io-uring-goes-by-old-groups.py`.

**Cause.** A worker's `status` keeps the identity with which it began.

**Mend.** For a worker, the groups are those of a thread of its program that is the request's user (`membership` in `mount/src/process.rs`).

**Test.** `a_ring_goes_by_the_groups_of_its_program`, which fails on `938540b6`.

**Cost.** A listing of the threads, when a worker's groups matter. Not measured.
