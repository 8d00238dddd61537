# B1011. Before Linux 6.16, an unlock does not pass on stores that were unmapped first

State: mended

**How it showed.** A worker mapped a file that its parent had opened, stored, unmapped and unlocked. The next holder read old bytes in 24 of 30 rounds on 6.12.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/unlock-skips-stores-after-munmap-on-old-kernels.py`.

**Cause.** An unlock wrote back only the files that its job had opened or still mapped. On those kernels `munmap` does not wait for its write-backs.

**Mend.** There it also waits for each such file that the job has open, or that one of its ancestors opened (`may_have_unmapped` in `mount/src/ops/handover.rs`).

**Test.** `an_unlock_passes_on_stores_that_were_unmapped`, among the cases for old kernels.

**Cost.** An `fsync` by the helper for each of those files. Not measured.
