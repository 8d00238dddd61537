# The mount's folders

The mount is to become four crates: the device, the door to `/proc`, the rules for what the kernel keeps, and the operations.
Its files were moved first, by a script and with no change of logic, so that several people could then work on it side by side.
Imports still point upwards between these folders. Each becomes a crate once its own do not.

Older entries use the old paths, which begin at `crates/mount/src`.

| Was | Became |
|---|---|
| `answer.rs` | `fuse/answer.rs` |
| `attach/mod.rs` | `fuse/attach/mod.rs` |
| `attach/canary.rs` | `fuse/attach/canary.rs` |
| `attach/loop_device.rs` | `fuse/attach/loop_device.rs` |
| `attach/tripwire.rs` | `fuse/attach/tripwire.rs` |
| `containers.rs` | `callers/containers.rs` |
| `filesystem.rs` | `dispatch.rs` |
| `groups.rs` | `callers/groups.rs` |
| `jobs.rs` | `live/locks/jobs.rs` |
| `kernel/mod.rs` | `kernel_cache/mod.rs` |
| `kernel/acls.rs` | `kernel_cache/names/acls.rs` |
| `kernel/departures.rs` | `kernel_cache/names/departures.rs` |
| `kernel/detached.rs` | `helper/detached.rs` |
| `kernel/directories.rs` | `kernel_cache/nodes/directories.rs` |
| `kernel/file_entries.rs` | `kernel_cache/nodes/file_entries.rs` |
| `kernel/helper.rs` | `helper/mod.rs` |
| `kernel/helper/binds.rs` | `helper/binds.rs` |
| `kernel/helper/eviction.rs` | `helper/eviction.rs` |
| `kernel/helper/renames.rs` | `helper/renames.rs` |
| `kernel/inodes.rs` | `kernel_cache/nodes/inodes.rs` |
| `kernel/links.rs` | `kernel_cache/names/links.rs` |
| `kernel/lookups.rs` | `kernel_cache/names/lookups.rs` |
| `kernel/moves.rs` | `kernel_cache/names/moves.rs` |
| `kernel/pages/mod.rs` | `kernel_cache/pages/mod.rs` |
| `kernel/pages/evictions.rs` | `kernel_cache/pages/evictions.rs` |
| `kernel/pages/fills.rs` | `kernel_cache/pages/fills.rs` |
| `kernel/pages/flushes.rs` | `kernel_cache/pages/flushes.rs` |
| `kernel/pages/grace.rs` | `kernel_cache/pages/grace.rs` |
| `kernel/pages/lease.rs` | `kernel_cache/pages/lease.rs` |
| `kernel/pages/notices.rs` | `kernel_cache/pages/notices.rs` |
| `kernel/pages/originals.rs` | `kernel_cache/pages/originals.rs` |
| `kernel/pages/size.rs` | `kernel_cache/pages/size.rs` |
| `kernel/pages/sweeps.rs` | `kernel_cache/pages/sweeps.rs` |
| `kernel/pages/writes.rs` | `kernel_cache/pages/writes.rs` |
| `kernel/permissions.rs` | `kernel_cache/names/permissions.rs` |
| `kernel/programs.rs` | `kernel_cache/pages/programs.rs` |
| `kernel/release.rs` | `kernel_cache/release.rs` |
| `kernel/sealed.rs` | `kernel_cache/nodes/sealed.rs` |
| `kernel/stale.rs` | `kernel_cache/names/stale.rs` |
| `kernel/stand_ins.rs` | `kernel_cache/names/stand_ins.rs` |
| `kernel/truncations.rs` | `kernel_cache/pages/truncations.rs` |
| `kernel/unlinked.rs` | `kernel_cache/names/unlinked.rs` |
| `kernel/unseen.rs` | `kernel_cache/names/unseen.rs` |
| `kernel/watchdog.rs` | `helper/watchdog.rs` |
| `kills.rs` | `callers/kills.rs` |
| `loans/mod.rs` | `kernel_cache/names/loans/mod.rs` |
| `loans/book.rs` | `kernel_cache/names/loans/book.rs` |
| `loans/recall.rs` | `kernel_cache/names/loans/recall.rs` |
| `loans/walks.rs` | `kernel_cache/names/loans/walks.rs` |
| `mount_points.rs` | `callers/mount_points.rs` |
| `ops/mod.rs` | `live/mod.rs` |
| `ops/acls.rs` | `live/acls.rs` |
| `ops/atimes.rs` | `live/atimes.rs` |
| `ops/attributes.rs` | `live/attributes.rs` |
| `ops/bound_entries.rs` | `live/containers/bound_entries.rs` |
| `ops/bound_files.rs` | `live/containers/bound_files.rs` |
| `ops/checks.rs` | `live/checks.rs` |
| `ops/contents.rs` | `live/contents.rs` |
| `ops/directories.rs` | `live/directories.rs` |
| `ops/directory_locks.rs` | `live/locks/directory_locks/mod.rs` |
| `ops/directory_locks/circles.rs` | `live/locks/directory_locks/circles.rs` |
| `ops/handover.rs` | `live/locks/handover.rs` |
| `ops/held_stores.rs` | `live/held_stores.rs` |
| `ops/holes.rs` | `live/holes.rs` |
| `ops/locks.rs` | `live/locks/mod.rs` |
| `ops/mappings.rs` | `live/mappings/mod.rs` |
| `ops/mappings/old_stores.rs` | `live/mappings/old_stores.rs` |
| `ops/moves.rs` | `live/moves.rs` |
| `ops/names.rs` | `live/names.rs` |
| `ops/open_files.rs` | `live/open_files.rs` |
| `ops/overlay_modes.rs` | `live/containers/overlay_modes.rs` |
| `ops/rehearsals.rs` | `live/rehearsals.rs` |
| `ops/removals.rs` | `live/removals.rs` |
| `ops/repeats.rs` | `cached.rs` |
| `ops/set_id.rs` | `live/set_id.rs` |
| `ops/shared_memory.rs` | `live/locks/shared_memory/mod.rs` |
| `ops/shared_memory/regions.rs` | `live/locks/shared_memory/regions.rs` |
| `ops/unmapped_jobs.rs` | `live/locks/unmapped_jobs.rs` |
| `ops/writes.rs` | `live/writes.rs` |
| `past/mod.rs` | `snapshots/mod.rs` |
| `past/clients.rs` | `snapshots/clients.rs` |
| `past/mistakes.rs` | `snapshots/mistakes.rs` |
| `past/names.rs` | `snapshots/names.rs` |
| `past/nodes.rs` | `snapshots/nodes.rs` |
| `past/numbers.rs` | `snapshots/numbers.rs` |
| `past/reads.rs` | `snapshots/reads.rs` |
| `past/top.rs` | `snapshots/top.rs` |
| `process.rs` | `callers/mod.rs` |
| `process/calls.rs` | `callers/calls.rs` |
| `process/directories.rs` | `callers/directories.rs` |
| `process/family.rs` | `callers/family.rs` |
| `process/files.rs` | `callers/files.rs` |
| `process/paths.rs` | `callers/paths.rs` |
| `process/purposes.rs` | `callers/purposes.rs` |
| `process/transfers.rs` | `callers/transfers.rs` |
| `readers/mod.rs` | `fuse/readers/mod.rs` |
| `readers/arrivals.rs` | `fuse/readers/arrivals.rs` |
| `readers/follower.rs` | `fuse/readers/follower.rs` |
| `readers/following.rs` | `fuse/readers/following.rs` |
| `readers/roster.rs` | `fuse/readers/roster.rs` |
| `readers/scheduling.rs` | `fuse/readers/scheduling.rs` |
| `table.rs` | `fuse/table.rs` |
| `unopened.rs` | `callers/unopened.rs` |
