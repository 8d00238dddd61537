# G2460. SIGHUP ends a mount, and its log cannot be rotated

State: mended

**How it showed.** A tester (a model) sent SIGHUP, as a closing terminal and many rules for log rotation do. The mount ended with no line in its log, and an accepted write was lost.

**Mend.** A mount and its children ignore SIGHUP, and SIGXFSZ too: under `ulimit -f 8`, making the keeper's ledger killed the mount with no word of why. Before each write, every daemon looks whether the file to which it appends still has its name, and opens that name again if not (`admin/src/log/rotation.rs`).
That needs no signal, and so no file of process ids, though several mounts share one log. The directory is kept open, since a path could come to lead into the mount itself.

**Test.** `a_hang_up_spares_a_mount_and_its_log_can_be_rotated` fails on `bec01b4e`.

**Cost.** Two `stat` calls for each batch of lines, on the log's own thread. The helper and the keeper, which write only if they fail, keep the old file open.
