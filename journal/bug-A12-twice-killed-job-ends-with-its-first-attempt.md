# A12. If a job and its rerun are both killed, the first attempt can end on top

State: mended

**How it showed.** A job was killed while its node was cut off, and so was its rerun on another node. Whichever node came back last had its bytes on top. The simulator's judge excused that.

**Cause.** Late writes are ordered by the version of the file that they saw, and both had seen the same one.

**Mend.** Before its first write at an offset, an opening has the rank raise the file's version (`WriteKind::Begin`), unless it made or emptied the file. So a rerun has always seen more than the job before it. The first job's commit may have left before the kill, and not be marked as late. So the rank refuses a write that has not seen another client's `Begin`, and its client decides again whether it is late.

**Test.** `a_rerun_that_is_killed_too_ends_on_top_whichever_node_is_back_first`, which also plants the breach `UnorderedReruns`, and the case `twice_killed_job_ends_with_its_first_attempt`. The judge now demands that order of any write through an opening that is newer than the kill.

**Cost.** One more change, which can be answered early, for each opening that writes into an existing file. It makes other clients drop their cached pages a little sooner, and costs each of their pending commits two more trips. Inodes have a new field. Speed was not measured.

**What is left.** A rerun that writes through a descriptor which it had before the first job was killed, and is killed too, has nothing to order it. That would take a trip for every write.

**Review.** Twelve writers on four mounts opened, wrote and closed one file without a pause, to starve a fifth mount's commits. The slowest of its twenty took 0.34 s. The judge's change only adds to what it demands.
