# G3413. A mount that is replaced after a rotation writes to the old log for good

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** The log was rotated and removed, the mount logged nothing, and it was then replaced. The new process wrote to the removed file, so the lines that name lost writes went nowhere. A healthy mount logs nothing, so that is the usual state.

**Cause,** by reading. A process opens its log's name again only when it writes (`admin/src/log/rotation.rs`). The successor inherits the old descriptor and takes the name from `/proc/self/fd/2`, which is the rotated one by then. A keeper or a helper that starts after a rotation inherits it too.

**A mend to try.** Open the name again before starting a successor, or pass the name in the greeting. None has been built.

**Test.** `a_mount_that_is_replaced_after_a_rotation_writes_to_the_new_log` is expected to fail.
