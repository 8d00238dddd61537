# A37. An `umount` that waits cannot be killed

State: open

**How it showed.** The journal stalled, and `umount` waited for a closed file. SIGKILL did not end it. `umount -f` could not either, since the mount had left its path by then.

**Cause.** Since the mend of [A14](bug-A14-umount-does-not-wait.md) the kernel waits for the answer to DESTROY, and no signal ends that wait. The same goes for whichever process lets go of a mount last, after `umount -l`.

**Mend.** None. The mount is not told who waits, so it cannot tell a kill from a harmless signal, and to answer on any would bring A14 back. The wait ends when the changes are safe, or when the mount's process is killed, which gives them up.
To keep the choice, run `sync -f` first, which can be killed, or begin with `umount -f`, which does not wait.

**Test.** `waiting_umount_cannot_be_killed`, in `cases/`, is expected to fail.

**Cost.** None.
