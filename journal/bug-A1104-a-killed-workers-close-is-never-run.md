# A1104. A killed process's `close` is never run if its job has a directory open

State: mended

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A launcher had an output and a directory open. Its worker wrote and was killed while the holder paused. The worker's bytes then landed on its rerun's synced ones, and its record lock stayed.

**Cause.** Every call first waited for its job's directory locks to be copied, and for its limit. A dying thread is let go at its first wait, so its flush was dropped before it had made the bytes late or freed the locks.

**Mend.** A flush waits for neither (`mount/src/filesystem.rs`).

**Cost.** None. A `close` no longer counts against `rankfs limit`.

**Test.** The case `a_killed_worker_is_closed_though_its_job_has_directories_open`.
