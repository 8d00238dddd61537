# A123. The simulator's judge of contents fails a read that is rightly refused to its job

State: mended

**How it showed.** Seed 77 of `contents` failed, and with it `a_hundred_seeds_of_file_contents_pass`. A job that had lost a commit opened the file again, and its read gave EIO. The judge said that the opening had lost writes, and had forgotten that at its flush.

**Cause.** The judge knew the mend of [A160](bug-A160-lost-writes-read-back-as-old-bytes.md), which fails an opening for good, but not that of [A161](bug-A161-a-job-reads-a-closed-file-without-its-writes.md), which refuses a job for a while. The client was right.

**Mend.** A read's EIO is also excused if its job has lost a reply of which no sync has told it, and may have lost a change to that very file (`may_be_refused_to_its_job` in `sim/src/contents/record.rs`).
Such a read does not bind its opening's later calls. Either excuse now needs a change that was not yet safe when its client met a fault.

**Test.** That seed, which fails without the change.

**Cost.** None.
