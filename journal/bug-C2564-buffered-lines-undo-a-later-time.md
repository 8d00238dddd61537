# C2564. A log's buffered lines undo a time that another node has set since

State: mended

**How it showed.** `utimes` on another node's open log succeeded, and within a second the mtime was that of the last line again.

**Cause.** Only a change of the contents recalled the lease.

**Mend.** Setting the mtime does too.

**Test.** `buffered_lines_do_not_undo_a_later_time`, in `cases/contents/logs.py`.

**Since [650](650-no-log-is-buffered.md)** no line is buffered. The case is now `a_logs_lines_do_not_undo_a_later_time`.
