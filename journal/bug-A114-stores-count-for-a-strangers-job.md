# A114. Stores through a mapping count for a stranger's job, so `fsync` and a removal do not wait for them

State: mended

**Last mend.** A write-back is a step of every job on its mount, so nobody need guess who stored. With deposits that makes no stranger wait for a dead rank: [journal 168](168-deposits.md). The tests are `a_write_back_is_a_step_of_every_job`, and the four cases in `cases/names/order.py`.

The rest of this entry is how it stood before that.

**How it showed.** A job copied its input into a table on another rank through a mapping, and unmapped and closed that. Another job on the node had mapped the table later, and stored nothing. The table's journal stalled.
The first job's `fsync` of a marker returned, and its removal of the input went through. After a loss of power the table lacked the stores.

**Found by.** A tester of the clients, on real processes.

**Cause.** The kernel sends a page back through whichever opening was mapped last, and the commit counted only for the job that had made that opening.

**Mend.** Nothing says who has stored to a page. So if several processes have opened a file to read and write, the commit of a write-back counts for all their jobs, and for no one task (`share_write_back` in `mount/src/ops/mappings.rs`).
Their syncs and later steps wait for it, it waits for their earlier steps, and its loss is a loss of each.

**What was left.** A process that stores through an opening which it has from another job is not known to the mount, and its job does not wait. `input_is_removed_before_stores_through_an_opening_of_another_job` is expected to fail.
By reading, and not staged: a write-back is still refused, or not, by the earlier losses of the opening that it comes through. The storer then has the error from `msync`, `fsync` or `close`.

**Test.** The other three cases of A114, which failed without the mend.

**Cost.** A job that has such a file open can wait for a dead rank that only its neighbour has used, and is told of the loss of its neighbour's stores. Each write-back looks through the file's openings; not measured.

**Review.** The three cases failed just before the mend, and passed with it. The rest was only read. A try at staging the wait for a neighbour's dead rank gave no result.
