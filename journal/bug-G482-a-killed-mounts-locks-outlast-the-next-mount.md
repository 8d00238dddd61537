# G482. A killed mount's locks stay though its path is mounted again

State: mended

**How it showed.** After a mount was killed and started again, its jobs' reruns waited 45 s for their own old locks.

**Mend.** A mount keeps its client's secret in a locked file of mode 600 under `/run`, named by the boot and the path. The next mount there finds the lock free, and reports the death to every rank, in the two steps of [any eviction](196-evicting-in-two-steps.md).
A rank makes the client's id from that secret and the reporter's own credential, so nobody can report a stranger.

**What went wrong.** The first mend reported at once. A reviewer's script under `flock` outlived its mount, went on through the new one, and wrote beside the lock's next holder. So the report now waits until the kernel has ended the old file system, by its entry in `/sys/class/bdi`.

**Left out.** A reboot takes about as long as the wait, and a cloned disk would make a living node look dead. Programs of the C library have no path by which to find their predecessors.

**Test.** `mounting_again_frees_a_killed_mounts_locks_at_every_rank` takes 2 s, and fails without it. `mounting_again_spares_a_detached_mount_that_lives` is its control.

**Review.** By somebody else. It held for confined, squashed and read-only credentials, and spared a detached mount that was paused. With another rank down the lock was freed after 43 s, as before.
As first built, it also freed the lock of a script that outlived its mount and went on through the new one, which until then took 45 s.
