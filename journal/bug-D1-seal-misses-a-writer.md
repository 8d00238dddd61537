# D1. A seal misses a writer with over 16,384 files open

State: mended

**How it showed.** A tree was sealed while a job with 17,000 open files was writing in it. The job lost its bytes.

**Cause.** The client cut its answer to the census of writers at one message's worth.

**Mend.** After a full answer the rank asks for the files that follow. If all clients together claim over 16 million, the seal fails, where the rest used to be dropped.

**Test.** `sealing::a_writer_is_found_among_more_files_than_fit_in_one_answer` in the simulator, and the case.

**Cost.** A new message. A session that claims over four million files is evicted.

**Review.** On a machine with a load of 70, the case ran out of its 100 s after 10,054 files, before any seal. A create costs no more with 14,000 files open than with 2,000. It takes seven trips between the kernel and the mount where it once took three, since the kernel now checks permissions. With a raised priority, at a load of over 100, it passed in 85 s.
