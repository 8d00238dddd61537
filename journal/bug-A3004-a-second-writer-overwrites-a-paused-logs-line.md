# A3004. A second writer overwrites a paused node's log line

State: mended

**Found by** the design itself ([516](516-a-jobs-own-log.md)), which allowed it. A tester, which is a model, showed it.

**How it showed.** The log's node was paused for over a second. Another node wrote at the end that it was shown, and the buffered lines were lost under its later writes, though their `close` succeeded.

**Cause.** A timer let the second writer go ahead of lines that had been acknowledged.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)).

**Test.** `a_second_writer_overwrites_no_line_of_a_paused_node`, in `cases/contents/logs.py`. It fails on `425f5d2b`.

**Cost.** See 650.
