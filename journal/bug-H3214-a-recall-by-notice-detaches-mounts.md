# H3214. Taking a lent name back detaches mounts, on an old kernel

State: mended by reading

**Found by.** A tester, which is a model, by reading.

**How it would show.** A mount's top has been unmounted, and a container still uses it. Another node renames a busy directory with a read-only bind inside. The next walk through its parent detaches the bind.

**Cause.** The helper had no path by which to take the name back. The mount then sends a notice, and before Linux 6.2 the only one drops the entry.

**Mend.** That notice is not sent while something is mounted beneath the name (`kernel-cache/src/names/loans/recall.rs`). The name stays in doubt.

**Test.** `a_detached_mounts_recall_keeps_a_bind`, which was never seen to fail. `425f5d2b` passed it three times on Debian's 6.1.0-61. My guess is that this kernel has the newer notice too, and I did not check that. So the new branch may never have run.

**Cost.** On such a kernel and mount, walks through that parent wait until the name is right again or the mounts have gone. They can be killed.
