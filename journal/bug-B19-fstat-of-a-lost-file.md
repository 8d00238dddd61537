# B19. On an evicted mount, `fstat` of a purged file shows old attributes

State: mended

**How it showed.** It showed the size and mode from before another node had changed and removed the file.

**Cause.** The mount answered with the last attributes that it had seen, as it must for a pipe or an `O_PATH` descriptor.

**Mend.** For a file that is open, which only an eviction lets be purged, it fails with ESTALE.

**Test.** The case of B19.

**Cost.** None.
