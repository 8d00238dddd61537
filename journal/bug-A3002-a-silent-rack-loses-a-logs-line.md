# A3002. A silent rack loses healthy nodes' log lines

State: mended

**Found by** a tester, which is a model.

**How it showed.** As [A3000](bug-A3000-a-handover-loses-a-logs-line.md), when a holder and one monitor fell silent together.

**Cause.** The nodes that listened to that monitor heard of the successor seconds late, and a lease on a log never ran out at its client.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)).

**Test.** `a_takeover_holds_no_line_back`, in the simulator, and `each_line_of_a_jobs_own_log_is_seen_elsewhere_when_it_has_returned`, which fails on `425f5d2b`. The tester's script found all 36 logs whole.

**Cost.** See 650.
