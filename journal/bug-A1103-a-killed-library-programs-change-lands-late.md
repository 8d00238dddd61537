# A1103. The last change of a killed library program, or of a killed mount, can be made after its job has gone

State: mended for a mount whose keeper lives. For the C library, and a mount that is killed with its keeper, the rests below stand

**Found by.** The model that gave changes their [deadlines](350-a-change-expires.md), in the simulator. Another showed the loss on real processes.

**How it showed.** A program of the C library, or a mount, was killed while a change was on the way to a rank, or waited there. The change was still made, up to 2.1 s after the job had gone. So a truncation emptied a file that had been seen whole since.

**Cause.** A mount keeps a killed job until its changes have expired. If the client dies too, nothing is left to do that.

**Mend.** Removals, renames, truncations, holes and changes of attributes are always [confirmed](350-a-change-expires.md), and from the question on nobody may read what they change (`rank/src/callers.rs`). The last message before a commit can always be on its way at the kill. But nobody can then tell that the change was not made at the question, while its job lived.
At first only the library did this, and not for attributes. A tester (a model) then found that a snapshot, `du` and `find` saw the old state past the guard. A snapshot now makes the question void, and a scan waits for it like any reader (`nor_what_a_snapshot_or_a_scan_has_seen`). At first scans voided it too, and two testers starved a distant program's `unlink` with a loop of `du` (`scans_do_not_starve_a_slow_programs_removal`).
At first a snapshot also voided a transaction's question, which was then put again under its locks, so a tester's paused program held others up for 8 s. A cut waits for transactions anyway (`a_snapshot_does_not_prolong_the_wait_for_a_paused_programs_rename_across_ranks`).
This mend also brought [B2002](bug-B2002-a-confirmed-truncation-is-asked-about-hundreds-of-times.md) and [B2005](bug-B2005-confirmed-changes-of-one-file-go-one-at-a-time.md).

**Cost.** A second trip for each of those calls. Readers of what it changes, which includes its directory's attributes, wait for that trip: for a silent client 200 ms, and for a slow mount 600 ms in all.
These are microseconds a call through a mount, in three runs of 1,000 calls each, in turn, with debug builds on a machine at a load of 180. The noise is as large as the cost.

| | `52e42752` | Now |
|---|---|---|
| `chmod` | 754, 574, 990 | 1,037, 938, 879 |
| `truncate` | 1,173, 904, 1,036 | 1,053, 994, 1,086 |
| `rename` | 2,425, 2,765, 2,130 | 2,525, 1,976, 2,262 |
| `unlink` | 1,250, 1,368, 1,209 | 1,452, 1,361, 1,278 |
| A new file, which is not confirmed | 2,590, 1,534, 1,831 | 2,274, 2,024, 1,764 |

That trip is now taken [only if another client has looked](508-confirming-only-what-was-looked-at.md) since the change was sent.

**A keeper** now [holds a dead mount's jobs](492-a-keeper-outlives-the-mount.md) until its changes have expired. `a_killed_mounts_job_stays_until_its_change_has_expired` fails on `bec01b4e`. The confirmations stay, since both processes can be killed at once.

**What is left** without a keeper.
- *A mount whose first answer did not count,* since it took over 200 ms while somebody waited, or since somebody cached the old state meanwhile. Its next answer promises to keep the job, and if it is killed just then, the change can still land for 2 s, or 34 s on a slow link. The same holds for its append to a shared log.
- *Counts, in a removal across ranks.* A tester (a model) saw the old link count and the directory's old mtime after a kill, and the `unlink` then landed, in 2 of 10 kills. A transaction's locks do not keep readers from counts, as a guard does. Names were never wrong. It came too late for an attempt. `callers::nor_does_a_removal_across_ranks_change_a_count_that_has_been_seen` is expected to fail.
- *A new name,* by `mkdir`, `creat` or `link`, can appear for as long. It replaces nothing. Confirming those would end that, at a second trip for every new file, and was not built. `callers::nor_does_a_name_appear_that_was_seen_to_be_free` is expected to fail.

**Why the first cannot be mended.** Take a live mount whose answers need a second, and a reader that never pauses. The reader may not be held up for that long, and the change must be made in the end. So it is made although somebody has read the old state since the mount last spoke. The rank has then had just the same messages as if the mount had been killed as it spoke, and the reader were the rerun.
The library takes the other side, and holds its readers up for as long as 6.4 s. That was tried for mounts too, with appends, and undone ([350](350-a-change-expires.md#a-wrong-guess)).

**Test.** `a_killed_mounts_truncation_spares_a_file_that_was_seen_whole_since` lost all its bytes on `52e42752`. In the simulator, `a_client_that_is_killed_with_its_job_changes_nothing_that_has_been_seen_since` notices the planted breach `UnbarredReaders`, and `models/src/callers.rs` has two flaws for this rule.
`callers::nor_does_a_mount_whose_first_answer_was_late` is expected to fail.
