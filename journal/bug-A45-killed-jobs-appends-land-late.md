# A45. A killed job's appends land after its rerun's

State: mended

**How it showed.** A job appended to its log, and was killed while its node was cut off. Its rerun appended and synced on another node. When the first node came back, the first attempt's line went after the rerun's. No byte was lost.

**Cause.** An append was acknowledged from the client's buffer, and got its place when it was committed. Once the rerun has synced, such bytes can only go after it, move it, or be dropped.

**Mend.** An append returns only once it is committed, on a mount and in the C library (`File::write_as`). So every acknowledged append has its place before a rerun can begin. The simulator drives the machine beneath that, and still buffers its appends.

**Test.** The case `killed_jobs_appends_land_after_its_reruns`.

**Cost.** A trip to the rank for every append, and an upload for every large one. In a lightly optimised build on an overloaded machine, the median for 80 bytes went from 0.04 ms to 1.9 ms, and for 128 KiB from 0.4 ms to 6 ms. A `chmod` took about 1 ms there.
An append now waits at once for a rank that is down or a store that is slow. Writes without `O_APPEND` are buffered as before.

**The append that a job was killed in.** That one was never acknowledged, but could land after the rerun's if it had been sent. Now an append names the version that it must follow, and the rank refuses it if the file has changed since.
If its caller lives, it is sent again. If not, it is withdrawn (`client/src/contents/commits.rs`). The tests are `an_append_that_was_overtaken_is_withdrawn_only_if_its_caller_has_gone` and the case `killed_jobs_unfinished_append_lands_after_its_reruns`.
An append that loses such a race costs two more trips. That was not measured.

**What that left.** For a second after a refusal, that node's appends to that file named no version. So the unacknowledged append could still come last in a log that another node was appending to just then.
Now the rank [asks whether such an append's caller lives](350-a-change-expires.md), and the case `killed_jobs_unfinished_append_to_a_busy_log_lands_after_its_reruns` passes.

**Tried and failed.** Every append was made to name a version, and that case then passed. But only one or two nodes get through in each round of refusals, and each round waits for the store.
Twelve mounts made 290 to 430 appends a second between them, where they had made 1,160 to 1,680. A tester found that 60 clients made 190, from 2,240. With a journal that took appends only every half second, 150 clients had 241 of their 450 lines in after 70 s,
and some calls had waited all that time, where the longest had taken 1.7 s. All those are from a lightly optimised build on an overloaded machine. That is worse than the defect, so it was undone.

**Review.** This is of the first mend alone. It had left two checks unable to fail, since they counted on appends being buffered. The case of [A30](bug-A30-later-appends-land-after-a-lost-one.md) now writes at the end by `lseek`, and fails again on the program from before that mend.
`a_synchronous_write_or_append_outlives_its_mount` also makes plain writes, and the case `synchronous_append_returns_before_it_is_safe` shows that `O_SYNC` waits for the journal where a plain append does not.
Four appenders on two nodes, with records of up to 100 kB and a takeover, kept all 600 records once each and in their order.
A second review, of the withdrawal, saw its test and its case fail without it. By reading, it found no way to withdraw an acknowledged append or to land one twice: an append has a piece to itself, only a fatal signal abandons it, and a refusal is final.
A `writev` whose later buffers could not be read, on a node that was cut off, did not return a count for the earlier ones before they were committed.

**Review.** Of the attempt to name a version always, which was undone afterwards. The case failed just before the mend, and passed with it. No line was lost, doubled or out of order in any run below, each made once through the C library on an overloaded machine.
Sixty clients made 190 appends a second, from 2,240, and the longest took 4.4 s, from 0.1. A slow client among nine was not starved: its longest took 4 s.
A slow store is far worse. With a journal that took appends every half second, 150 clients had made 241 of their 450 appends after 70 s, and some were still in their first. Before, none took over 1.7 s.

**Review.** Of the undoing. It restores the code and the unit test exactly. On real processes, the other cases pass, and that of the busy log fails as expected. Eight mounts appended 8,000 lines to one log, each once and in order, and no call took over 0.03 s.
