# B20. `chattr` deadlocks with the mount's helper

State: mended

**How it showed.** Setting the flags of a file that had grown elsewhere never returned, and could hold up other users' renames.

**Cause.** The kernel opens the file by itself, with its lock held. That `open` waited for the helper, which waited for the lock.

**Mend.** An `open` with no flags at all, not even `O_LARGEFILE`, waits for the helper for a second at most.

**Test.** The case of B20.

**Cost.** Such a `chattr` takes a second to fail.
