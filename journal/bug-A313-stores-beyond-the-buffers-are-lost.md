# A313. On a full store, stores through a mapping are lost once the buffers are full

State: open

**How it showed.** Of 160 MiB that were stored through a mapping, 96 landed once there was room. `msync` and `close` gave ENOSPC.

**Cause.** A store cannot be refused when it is made, and the kernel marks a page clean even if its write-back fails.

**Options, on paper.** To take them all leaves the mount's memory without a bound, and its death would lose everybody's held bytes. To wait stops the kernel's write-back for the whole mount, and makes `msync` unkillable.

**Test.** `stores_beyond_the_buffers_are_held_too`, which is expected to fail.
