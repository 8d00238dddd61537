# B75. After `fstat` of a file that has grown, the kernel keeps its old owner

State: mended

**How it showed.** It came with the mend of [B68](bug-B68-mapping-the-size-of-fstat-gives-sigbus.md). Another node added to an open file and gave it to the job's user. `fstat` showed the new owner, and `fchmod` still gave EPERM.

**Found by.** A tester of the mends, on real processes.

**Cause.** The notice that raises the size makes the kernel discard the answer that is under way, with its owner and mode.

**Mend.** If the kernel may lack those, the helper gives it the size, and its look-up brings them along (`getattr` in `mount/src/ops/attributes.rs`).

**Test.** The case of B75, which failed without the mend.

**Cost.** A trip to the helper for such a `stat`.

**Review.** Its case fails just before the mend, and passed nine times with it. The first tester's script found no refusal any more, by descriptor or by path.
