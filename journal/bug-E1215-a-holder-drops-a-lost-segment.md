# E1215. A holder drops the only copy of a lost segment, and never leaves an unreadable one

State: mended

**Found by** a tester (a model), with `tools/repair-loses-a-serving-ranks-missing-segment.py` and `tools/repair-never-mends-an-unreadable-segment.py`.

**How it showed.** A segment went missing under its holder, and 60 of 60 synced files were lost. Another could not be read, but took appends. Each repair then failed after 90 s, and a file that was synced later was lost at the next start.

**Cause.** The holder stopped at its first failed append. And the checkpoint that a repair asked for still began in the bad segment.

**Mend.** A holder that cannot append writes a checkpoint which begins a new segment, by itself ([361](361-restarting-a-journal.md)). For a repair it first rolls over to a segment that it makes afresh. If its manifest is lost too, it leaves that checkpoint under a spare before it stops. [E1229](bug-E1229-a-manifest-and-a-segment-lost-at-once.md) is what remains.

**Test.** `lost_segments.rs` among the database's tests, `a_segment_that_goes_back_under_its_holder_loses_nothing` in the simulator, and `all_is_kept_or_told_of_a_journal_serving`.

**Cost.** One checkpoint for each lost segment. Not timed.
