# B41. An append that ends early is held back, and outlives a truncation

State: mended

**How it showed.** It came with the mend of [B12](bug-B12-long-appends-are-torn.md). An append stopped at `ulimit -f`, or at a bad address, and said how much it had
written. For 100 ms `fstat` and `read` showed none of that, and it then landed after the program's own `ftruncate`.

**Cause.** The mount took any part that was shorter than its call for the first of several, and waited for the rest.

**Mend.** It waits only if the kernel will go on: the caller's limit lies further on, and its next byte can be read (`Transfer::goes_on` in
`mount/src/process/transfers.rs`).

**Test.** The case of B41.

**Cost.** Two more looks at the caller, for each part of an append that is cut. Not measured.

**Review.** Someone who did not write it made 17 appends that end early: at a bad address after 0 to 257 small buffers and up to 255 pages, in a mapping beyond its file's end, and with empty buffers after the 256th.
Another node saw at once just what each had written.
