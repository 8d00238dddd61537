# A3001. A silent reader loses a healthy job's log line

State: mended

**Found by** a tester, which is a model.

**How it showed.** As [A3000](bug-A3000-a-handover-loses-a-logs-line.md), with no takeover. Only a third node was silent, on which `tail -f` ran.

**Cause.** The commit of the buffered lines waited a second for that node's pages. The recall of the log lapsed in the same second, while its answer was in the rank's own queue.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)).

**Test.** `a_second_writer_overwrites_no_line_beside_a_silent_follower`, in `cases/contents/logs.py`. It fails on `425f5d2b`.

**Cost.** See 650.
