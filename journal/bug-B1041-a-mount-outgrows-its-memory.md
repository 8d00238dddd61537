# B1041. Small random calls beside a scan take a mount past its bound on memory

State: open

**How it showed.** It passed 2,504 MiB in about a minute, on `938540b6` too.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** Not traced.

**Test.** The case of B1041 is run by hand, and is expected to fail.
