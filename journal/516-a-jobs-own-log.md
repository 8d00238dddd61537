# 516. A job's own log is buffered under a lease

*This was withdrawn: see [650](650-no-log-is-buffered.md).*

**Problem.** Slurm opens every job's output with `O_APPEND`, and since [A45](bug-A45-killed-jobs-appends-land-late.md) each append was committed before it returned. So `>>` took about 60 times as long as `>` ([B2560](bug-B2560-each-line-of-a-log-waits-for-its-rank.md)).

**What must hold.** No line is torn or overwritten. A live job's lines all land. A killed job's never land after its rerun's. A second writer waits about a second at most for a silent node, and readers not at all.

A line that has no place yet, of a job that has gone, can only follow the rerun's, move it, or be dropped. So the last of those must be allowed, and made as rare as it can be: only when another node has had to go on without it.

## Options
| Option | Verdict |
|---|---|
| Write lines at offsets that their node works out, so that a killed job's go *beneath* | On paper. The rerun's shorter line leaves half of the old one, and a live job's would overwrite the other node's |
| A hidden lock, as for [programs](482-programs-are-hidden-locks.md) | On paper. A rerun waits 45 s for a dead node |
| Hold back the answer to the revoke of the file's core | On paper. The commit would wait behind the change that waits for it, and all other revokes behind both |
| A lease in the holder's memory, and each commit names its version | On paper. The client's own compactions raise the version too, so a killed job's lines would be dropped with no other writer |
| The same, and every opening for writing asks the rank | On paper. A round trip for each such opening of any file |
| **A lease in memory for the order, and a mark in the row for safety** | Built |

## The design
- **The mark** is a value of `Core::rdev`, with the client in `Inode::begun`, so no stored layout changes. Any other client's change of the contents removes it. Buffered lines go as `AppendIfAlone`, which needs it. That alone keeps A45 mended, through lapses, takeovers, moves and evictions.
- **The lease** only makes others wait, so that with no fault the file ends up as it did before. A client that has the file open for writing asks before it shows the end, if the core has another's mark. A new connection claims its leases, commits their lines and gives them up. The next append takes a new one.
- **The second append takes it,** with no request of its own. `echo >> log` never has one.
- **Which files are a client's own** is its own rule: it remembers the version at which it made or emptied a file, and counts on from there. That lasts for 4,096 closed files, so `echo heading > log; tool >> log` is buffered too.
- **Lines belong to processes.** If `timeout` kills one, its script's lines still land.
- **Overtaken lines** are appended with a question to their client, as any overtaken append is. First the mount looks at their processes in `/proc`. It notices a kill only after a request has waited for 200 ms, and a mount that was paused would have appended them by then.
- **Lines are committed after 1 s,** and not 5, since people follow logs and want the last lines of a node that has died.
- **A mount buffers only where a `close` is sure to come,** by the look that a plain write at the end needs too. That look also shows that a `write` is whole, so a line of over 256 bytes no longer takes another thread.
- **The library's position** after an append is worked out when it is next used, by a commit. So it stays exact.

## What changes for users
- A log's last second of lines is lost with its node, as any other file's last five are.
- Other nodes see a line up to a second later.
- A killed process's buffered lines are dropped if another node has changed the file first. That takes a node that is silent for a second, or a store that is as slow, or full.
- After such a second, another node that writes at the end which it has seen, with no `O_APPEND`, can overwrite the lines that land there meanwhile. It could before, for lines that were written after its `lseek`.

## Not built
The lease could spare a plain write at the end its look for `RWF_APPEND`. But that look also proves that a `close` will come, and a shell's descriptor always needs that, since its copy has been closed once already.

## Tests
`models/src/logs.rs` checks the rules in every state, with seven flaws. `sim/src/contents/tests/logs.rs` has scripts for the breaches `UnrecalledLog`, `LinesAfterARerun` and `UnclaimedLog`. `rankfs-sim run N --jobs logs` runs the jobs of `contents` with a mount's appends, and a judge that no longer excuses a killed job's record after its rerun's. `cases/contents/logs.py` has real processes.

Its first 400 seeds failed five times, all in the judge. Four had a failed append that waits for its commit, which the simulator had never made. The other had a job leave with ENOSPC, whose held lines were then overtaken. That is as for other writes, which go beneath the rerun's.

A case of [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md) caught a mistake in the first build: the rank worked out the pages to recall from the new kinds' relative offsets, as for a placed write.

The race tester expected every append to be seen at once, and failed about one run in ten under load. It now expects that only once the other node has appended. Until then an append counts as any other buffered write.

[An attack](510-an-attack-on-the-lease-on-logs.md) found [A2563](bug-A2563-an-older-opening-overwrites-buffered-lines.md) and [C2564](bug-C2564-buffered-lines-undo-a-later-time.md).
