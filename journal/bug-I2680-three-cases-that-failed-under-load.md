# I2680. Three cases that failed once each, under load

State: mended. The first two were mended from reading, and not reproduced

| Case | What it showed | Cause | Change |
|---|---|---|---|
| A17's `a_mount_ends_and_frees_its_loop_device_however_it_is_stopped`, on Linux 6.1 | `umount`: target is busy | Before Linux 6.18 the helper places its canary as the mount starts. The case went on once the path was a mount point, where `rankfs mount` waits until the mount is ready | It waits likewise |
| C1019's `an_exec_that_closes_a_lock_and_held_bytes_ends`, on Linux 6.1 | No write came to wait for room | Probably the store refused the first part of a slow write before the last had come. The job then has its error, and need not wait | Such a run is "not staged". One whose write was accepted is judged as before |
| A2369's `a_mount_from_fstab_takes_the_words_of_mount_and_can_be_remounted`, at a load of 240 | `remount,ro`: mount point is busy | A real bug, [C2683](bug-C2683-a-remount-is-busy.md). I first blamed a starved reader of `fdinfo`, since it passed 50 runs of 50 on three cores | None |

I tried to stage the second in ten runs on a starved guest. Two could not start their cluster and one passed, and then I stopped it.
