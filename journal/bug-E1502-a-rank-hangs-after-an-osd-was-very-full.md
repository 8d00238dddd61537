# E1502. A rank hangs for good after an OSD was past its fail-safe limit

State: mended

**How it showed.** 80 s after Ceph had room again, every `fsync` still waited, and no standby had taken over.

**Found by.** A tester, which is a model, by `store/a-rank-hangs-for-good-after-an-osd-was-very-full.py`.

**Cause.** Such an OSD drops a write with `FULL_FORCE` and says nothing. librados never sends it again. The check of the connection only read, and got its answer.

**Mend.** When a forced write has been open for 2 s, the connection sends a write that changes nothing to the same object. If that one is answered and the first is not, the connection is replaced, which ends all that was open on it as unknown.

**Weighed.** A timeout on writes would leave every write in doubt during any outage.

**Test.** The case of E1502, by `injectfull`. It fails on `938540b6`.

**Cost.** One more write every few seconds while a write is late.
