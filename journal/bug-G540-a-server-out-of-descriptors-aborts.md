# G540. A server whose clients have taken all its descriptors aborts

State: mended

**How it showed.** [On 76 machines](270-kestrel-on-separate-machines.md), 20,000 clients came to a successor of rank 0 that was allowed 20,000 descriptors. It died with `munmap_chunk(): invalid pointer` as it began to serve.
With a limit of 300 and 500 clients on one machine, two successors in eight did the same, and others could not reach Ceph.

**Cause.** Connections were accepted until no descriptor was left. librados 16.2 then frees a bad pointer inside `rados_mon_command`, by a debugger's backtrace.

**Mend.** A daemon stops accepting while up to 1,024 descriptors are still free. The clients beyond that wait, as those beyond the limit did.
Eight takeovers under that limit then had no abort and no warning about Ceph. Lowering the limit of a running server to less than it has open still aborts it.

**Test.** The case of G540 in `cases/failures/descriptors.py` counts what is left.
