# B33. On a mount that cannot see its callers, a failed write can still truncate the file

State: mended

**How it showed.** In an attack on the mend of [B23](bug-B23-unseen-truncations-are-refused.md). One program asked for the length of a file's capabilities. Later another's asynchronous write failed, and another node's synced bytes were gone.

**Cause.** That question is the look which marks a truncation as a caller's ([B1](bug-B1-a-failed-write-truncates.md)). All unseen callers have one number, so a look that led to no change stayed for anybody to use.

**Mend.** Before it answers an unseen caller's look, the mount gives the kernel the true size. That look then allows no truncation to a size that the kernel has had since, and those are all that it would cut to by itself
(`mount/src/kernel/truncations.rs`).

**Test.** The cases of B33. The one that empties a file only guards the mend.

**Cost.** A trip to the helper for such a look after another client has changed the size. An unseen caller's `ftruncate` to the size that the file has no longer moves its times.

**Review.** Someone who did not write it emptied a log on such a mount while another node appended to it. Some truncations were refused, which is [B61](bug-B61-an-unseen-truncation-beside-a-writer.md). fsx passed there, for 6,525 operations beside `chmod` and `open`.
