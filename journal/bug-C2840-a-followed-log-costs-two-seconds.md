# C2840. A silent node that follows its own log holds a rerun up for two seconds

State: mended

**Found by** a tester (a model), on real processes ([632](632-an-hour-against-logs-and-killed-jobs.md)).

**How it showed.** A node had buffered lines for a log, and also had it open for reading, as `tail -f` or a workflow manager does. That node was cut off, paused or killed. Another node's `open` with `O_TRUNC` then took 2.02 to 2.12 s, where a second is promised. With `O_APPEND`, the `open` and the first `write` took a second each.

**Cause.** The opening recalled only the lease on the log. The lease on pages was recalled by the first change, and had its own second to lapse in.

**Mend.** An opening that has to wait for lines also starts the recall of the file's pages, and does not wait for that.

**Not chosen.** To count a node that has let one kind of recall lapse as deaf to the other. A recall of lines also lapses on a healthy node whose store is slow or full, and a later change would then not wait for its pages.

**Cost.** Those who follow a log lose its cached pages when a second node first opens it for writing.

**Test.** `a_silent_node_that_follows_its_own_log_costs_that_second_only_once`, in `sim/src/contents/tests/logs.rs`. It was not run without the mend. On real processes the same six trials now take 1.1 to 1.3 s, and 366 logs came whole through four minutes of faults.

**Since [650](650-no-log-is-buffered.md)** no line is buffered, so only the pages are waited for. The test is now `a_silent_node_holds_no_line_back`.
