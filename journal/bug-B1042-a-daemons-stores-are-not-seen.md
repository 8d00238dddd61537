# B1042. A daemon's stores through a mapping are not seen within 5 s

State: open

**How it showed.** After `fork` and `setsid`, and the exit of the opener, another node had not seen them in 20 s. `938540b6` is the same.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** Not traced. B1024's mend does not reach such a process.

**Test.** The case of B1042 is run by hand, and is expected to fail.
