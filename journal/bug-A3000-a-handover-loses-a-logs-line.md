# A3000. A handover loses a log's last line

State: mended

**Found by** a tester, which is a model.

**How it showed.** A job's last append had returned. Just after `rankfs rank handover`, another node went to the log's end and added a trailer. The job's `fsync` succeeded, and the trailer was in its line's place. Busy cores were enough.

**Cause.** A successor learnt of leases on logs only from the hellos, and after a handover it did not wait for those.

**Mend.** Every append is committed before it returns ([650](650-no-log-is-buffered.md)).

**Test.** `a_second_writer_overwrites_no_line_after_a_handover`, in `cases/contents/logs.py`. It fails on `425f5d2b`. `an_upgrade_ends_the_leases_on_logs_and_keeps_their_lines` has a mount of 0.3.0.

**Cost.** See 650.
