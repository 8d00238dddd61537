# H420. A user's write by io_uring keeps a set-uid bit, if root opened the file

State: mended

**How it showed.** A user lengthened a file of mode 4755 through root's descriptor, and it kept that mode.

**Cause.** The [conditional write](bug-B5-append-by-flag-overwrites.md) was made in the opener's name, as a mapping's is.

**Mend.** It names its writer.

**Test.** The case of H420.
