# G430. Early replies end at a session's 256th change while the journal stalls

State: mended

**How it showed.** `job_that_goes_to_and_fro_keeps_every_step` never ended after the mend of [C332](bug-C332-readers-use-up-inode-numbers.md). No release had this.

**Cause.** No reply is early before the record that gave its request an inode number is durable. That record was made only when the request came, which had been once in 65,536 changes, and was now also at changes 256, 1,024, 4,096 and 16,384.

**Mend.** A session that has an intent is given numbers a window of requests ahead, and a request waits only for the record of its own. So a program that goes on changing a directory takes 4,096 numbers, and one that makes a change or two still takes 256.

**Test.** That case, unchanged.
