# B15. An asynchronous read misses its own mount's append

State: mended

**How it showed.** Another node appended 100 bytes and this one 10. A reader by `io_submit` was told that the log ended at 10.

**Cause.** Such a read ends at the kernel's size, which had counted only our append.

**Mend.** If an append or its commit ends elsewhere than the kernel believes, and the file is open for reading here, the helper looks the file up before the call is
answered. The call waits for that for a second at most.

**Test.** The case of B15.

**Cost.** A trip to the helper for such an append, `fsync` or `close`. Not measured.
