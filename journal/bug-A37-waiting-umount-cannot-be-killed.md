# A37. An `umount` that waits cannot be killed

State: partly mended. The rest has a proof

**How it showed.** The journal stalled, and `umount` waited for a closed file. SIGKILL did not end it. `umount -f` could not either, since the mount had left its path by then.

**Cause.** Since the mend of [A14](bug-A14-umount-does-not-wait.md) the kernel waits for the answer to DESTROY, and no signal ends that wait. The same goes for whichever process lets go of a mount last, after `umount -l`.

**Mend.** While it waits, the mount looks in `/proc` for the threads that wait for a FUSE mount's end. Once all of them are being killed it answers, and its process goes on until the changes are safe (`mount/src/kills.rs`).
If some of them are in an unmount that names the mount's own path, in whatever way, only those count.

**Still open.** DESTROY does not say who sent it. So a process that ends the mount in another way, such as by a bind mount's path or by its last file after `umount -l`, stays when killed while another mount's unmount waits too. Any stays if the mount cannot read its stack.
Resolving each caller's path was the last attempt. It mended links and `..`, but a bind has left the table by then. A change in the FUSE library would not help, as was first thought: `fuse_send_destroy` sets `nocreds`, so the kernel leaves the sender's pid at 0.
So take two mounts, each with an unmount that waits and names no path that is left, and kill one of the two. Each mount sees the same request and the same two stacks, whichever is killed. One that answered would, in one of those runs, let a living `umount` return before its changes are safe.
Kill those too, or run `sync -f` first, which can always be killed.

**Test.** The cases `waiting_umount_cannot_be_killed`, `killed_umount_stays_while_another_waits`, `killed_umount_by_a_relative_path_stays_while_another_waits` and `killed_umount_by_a_link_stays_while_another_waits`. `killed_umount_of_a_last_bind_stays_while_another_waits` is expected to fail.

**Cost.** One pass over `/proc` for an unmount that takes over 200 ms. If a mount cannot see its own `umount`, which is in another PID namespace, but sees another that is killed just then, its own returns too early.

**Review.** A killed `umount` ended only if no other waited, which the look at its path now mends. From reading, an `umount` that is not killed cannot be let go while the mount can see it.
Someone else tried that addition with the `umount` program, which its case no longer uses. The killed one ended, and the other stayed.

**Review.** Of relative paths. The case failed on the old program and passed on the new. The change was read, and nothing else was tried.
