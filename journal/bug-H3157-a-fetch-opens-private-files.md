# H3157. A fetch leaves private files open to everybody

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** On a disk that refused one of its attributes, a file of mode 600 was left with 644.

**Cause.** It was made with the umask's mode, and the failure came before its own was set.

**Mend.** It is made with mode 600. A fetch now also syncs its directories and its last rename, which no test shows.

**Test.** The case of H3157, which fails on 0.3.0.
