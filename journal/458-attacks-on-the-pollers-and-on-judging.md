# 458. Attacks on the pollers, and on judging by lists

Each was made by a model that had not written the code, on a busy machine, with debug builds.

## The pollers (journals 450 to 452)
Each trial ran once, for 12 to 40 s, on four cores. None found a fault.

| Trial | Seen |
|---|---|
| Three readers that change their core before each call, and one in the idle class, beside bursts of busy loops | The longest call took 0.03 s. The idle mount then used no processor in 5 s |
| `execve` from processes with three reading threads and five files open for appending | 1,972 starts, and no stall |
| Readers while the mount is stopped, continued and given other cores, and other callers are killed | The longest call took 0.06 s. At rest every thread had the ordinary class and the new cores |
| Work that starts threads and the helper, while pollers serve it | No other thread or child had a poller's class or core |
| `flock` interrupted by a signal within 0.5 ms | 1,534 times, and each returned |
| `umount -l`, `umount -f`, SIGTERM and SIGKILL under load, three times each | Each mount and its callers ended |

Not tried: limits on threads, real-time jobs, cpusets, and users' mounts. The fault tests that came with the pollers were not reviewed.

## Judging by lists ([457](457-no-second-trip-for-lists.md))
Three races of lists, modes and renames from another node, with pauses, judged 127,000 calls and found none wrong. More kinds of call, compared with tmpfs, found five differences, none of which `bec01b4e` has.

| Find | Outcome |
|---|---|
| Root of a user namespace passed a list over ids that it does not map | Mended. I had taken uid 0 with a capability for privileged |
| A directory that a list makes only writable could not be moved | Mended |
| `unlink` of a directory gave EISDIR for EACCES | Mended |
| `openat2` of a pipe, or by root without capabilities, needs all rights | Open. Its flags lie in memory that another thread can rewrite |
| `statx` for no basic field shows the wide mode | Open |

CI then found a friend let in just after its list had been removed (H2300). I had judged that race no worse than the flag's own, which was wrong.
With that and the open differences, lists do not work wholly as on ext4. **So a live mount keeps `FUSE_POSIX_ACL` by default,** and the mount's own judging is `-o noacl`.

My own runs on Linux 6.1 and 6.12.100 under emulation did not finish. So the probe has never been seen to meet a kernel that hides lists.
