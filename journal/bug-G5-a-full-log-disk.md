# G5. A full log disk kills every monitor, and any mount

State: mended

**How it showed.** With the logs' disk full, each daemon aborted at its next line.

**Cause.** The logger reported a failed write with `eprintln!`, which panics when it fails too.

**Mend.** The log's writer never fails (`admin/src/log.rs`). What standard error does not take is lost.

**Test.** The cases `full_log_disk_kills_the_cluster` and `full_log_disk_kills_a_mount`.

**Cost.** None known.
