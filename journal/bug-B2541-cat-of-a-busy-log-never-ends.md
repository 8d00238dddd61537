# B2541. Behind a slow link, `cat` of a busy log does not end

State: mended

**Found by.** A tester (a model), with a round trip of 30 ms and eight nodes that appended about 100 lines a second.

**How it showed.** `cat` of 24 KiB was still running after 65 s.

**Cause.** Each read returned what had come during the last, so none found the end.

**Mend.** An opening that has chased the end for a second and eight rounds, with no rest, asks its rank for a turn of four rounds (`client/src/file/chase.rs`). Other nodes' changes of the file wait for that, as they do for a writer that keeps being overtaken. That `cat` now takes 2.1 s.

| Option | Verdict |
|---|---|
| Stop a read at the size that it has just been told | Close-to-open allows it. But a follower that has been told of a synced line would find nothing, and a read through the cache would need old attributes |
| Hold a lease on the pages, and answer its recall late | A fill needs that lease to be unrecalled, so it would wait for itself |
| **A turn at the rank** | Built. No answer changes, so nothing rests on the guess that the reader wants the end |

**Cost.** Writers wait for four of the reader's rounds, and for a second at most. A rank gives a file's turns half of the time at most, and each opening waits twice as long for its next, so `tail -f` gets about a dozen in an hour.

**What is left.** A reader whose round takes over a third of a second may still not get there, nor one on a node that is itself appending without a rest.

**Test.** `a_distant_reader_reaches_the_end_of_a_busy_log`, and the simulator's `writers_wait_for_a_reader_for_a_second_at_most_and_half_of_the_time`. `so_does_one_that_is_five_times_as_far` is expected to fail.
