# B1040. Pages that were mapped stay beyond the bound while their file is open

State: open

**How it showed.** After `munmap` the mount kept 1,211 MiB, where `938540b6` kept 509.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** It came with B44's mend, which spares mapped pages. Nothing looks again once they are unmapped.

**To try.** Try the eviction again now and then while the bound is exceeded.

**Test.** The case of B1040 is run by hand, and is expected to fail.
