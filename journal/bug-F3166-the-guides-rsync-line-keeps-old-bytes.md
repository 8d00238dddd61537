# F3166. The guide's `rsync` line keeps old bytes

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A file kept its size, and was written on both sides of a snapshot within one second. The diff listed it, and rsync skipped it.

**Cause.** rsync compares sizes and whole seconds.

**Mend.** The line has `--ignore-times`.

**Test.** The case of F3166, which takes the options from the guide. The tester's script does too, and failed with the old line.
