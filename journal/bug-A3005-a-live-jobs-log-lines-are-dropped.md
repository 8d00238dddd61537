# A3005. A live job's log lines are dropped, and a killed job's follow its rerun's

State: mended

**Found by** testers, which are models.

**How it showed.** Buffered lines were dropped when another node appended first: after a `close` on a full store, in `rankfs_disconnect` on a full store, and when a job exited with 0 while one of its threads was in `fsync`. A mount that could not read `/proc` put a killed job's lines after its rerun's.

**Cause.** A line with no place yet had to be dropped if its writer had gone, and kept if not. The mount had to guess which.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)). A full store now refuses the append itself.

**Test.** `a_full_store_refuses_a_logs_line_or_keeps_it`, in `cases/contents/logs.py`. It fails on `425f5d2b`. So does `no_line_of_a_killed_process_is_dropped_for_a_rerun`.

**Cost.** See 650.
