# A3003. A second writer's first write hides a log's lines

State: mended

**Found by** a tester, which is a model.

**How it showed.** Another node wrote once in place, sought to the end and wrote there. Seven of eight lines were overwritten, with no fault.

**Cause.** An opening's first write took the log's mark off, but recalled no lease. With the mark gone, nobody asked for the lines.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)).

**Test.** `a_writer_that_has_written_in_place_finds_the_true_end`, in `cases/contents/logs.py`. It fails on `425f5d2b`.

**Cost.** See 650.
