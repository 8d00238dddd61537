# 549. A second look at rolling upgrades

The model that wrote [548](548-a-mount-is-handed-to-a-new-process.md) tried the guide to upgrading as an administrator who makes mistakes, with a real 0.2.0 and 0.3.0.
That took about 15 minutes, in 18 trials. It had read the code of `rankfs upgrade` first. Nothing was lost, and no answer was wrong.
The machine had a load of 110 to 220, so no wait was judged. `librankfs.so` and RADOS were not tried.

| Find | Outcome |
|---|---|
| After `finish`, the old `check` said that the store was damaged, and named `repair` | Mended |
| The old `upgrade finish` succeeded when every daemon was new, so a script took the upgrade for finished | Mended |
| `finish` does not know of a standby that is paused or down. That exits when it returns | The guide says so |
| The old `check`, `backup` and `repair` are refused after `finish`, though "commands work at any time" | The guide says so |
| `prepare` for all four servers at once lets all four go, while two hold ranks | The guide says so |

## What held
- An old holder and an old monitor that were paused across `finish`, and a monitor that was put back during it.
- A kill of every daemon and a start of the old ones before `finish`, under a held lock. After `finish` the old ones changed no file of the store.
- The new `restore` and `repair` at the old level, and the old `restore` killed at seven moments.
- A rank's drain, a snapshot and renames across ranks, among mixed daemons.
- The race tester, while its mounts went back and forth between the releases 196 times.
- Old mounts replaced under open and nameless files, dirty pages, snapshots, a container and SQLite. The trial with locks ended early, since that build of 0.3.0 could not yet pass a directory's waiter.
