# E2156. After a repair and a drain, `quota list` never ends

State: mended

**Found by** a tester (a model), in a random run on RADOS, and then staged. The release has it too.

**How it showed.** A quota's top had moved from rank 0 to rank 1, and was lost with that rank's journal. After a repair, rank 1 was drained to rank 0. `rankfs quota list` then hung, and `check` found no problem.

**Cause.** The repair left rank 0's stub, since a stub may outlive its inode for a while. But only the inode's purge takes it away. Once rank 1 had retired, the stub led to its own rank, and was followed for ever.

**Mend.** A repair deletes the stubs of an inode that is nowhere, if one leads to a rank that has lost rows. For what older builds have left, `check` reports a stub that leads to itself, and `repair` deletes it.

**Weighed and not built.** A rank could answer ESTALE for such a stub. But it meets them rightly in snapshots, and in other ranks' rows that it read before a drain ended, where it must try again.

**Cost.** A repair may pause one more rank, which has the stub.

**Test.** `quotas_can_be_listed_after_a_repair_and_a_drain`, which fails without the mend, and one test each of the audit and the mender.
