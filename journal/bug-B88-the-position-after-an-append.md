# B88. The position after an append is not the end of the caller's record

State: a limit of FUSE

**How it showed.** Beside another appender, about a third of the positions that the C library gave after `O_APPEND` writes were too high. An empty append moved the position too.
Through a mount the position is too low: it was 6 where the record ended at 16, since another node had appended before it.

**Found by.** A tester of the clients, on real processes.

**Cause.** The library asked for the file's size after the append. On a mount the kernel sets the position from its own size, before it sends the request, and the answer carries only a count.

**Mend.** The client works out where each append ended from the size in its commit's answer (`client/src/contents/commits.rs`). The first version missed an append that a compaction had just woken, which failed the case in 29 runs of 80, and now in none of 60.

**What is left.** The mount's. No answer can move the position. Giving the kernel each new size before another node's append returns would need a lease on every log that is open, and a wait for each of its nodes at every append. That was not built.

**Test.** The cases of B88, in `cases/contents/appends.py`. The library's two fail without the mend, and the mount's is expected to fail.

**Cost.** None: the library saves a request.

**Review.** Someone who did not write it saw the library's cases fail without it and pass with it. Four threads made 15,321 appends of up to 5 MiB beside another node's, while ranks were killed, paused and moved. Every position was right.

**Checked in the kernel's source.** `fuse_direct_write_iter` calls `generic_write_checks`, which takes the offset from the cached size, with no request before it.

**No lease can end it,** since [two kernels can pick the same offset](bug-B1033-an-unknown-plain-write-is-refused.md).

[431](431-a-second-look-at-the-proofs.md) checks the proof.

**`ulimit -f` goes by the same size.** A tester (a model) had a job killed by SIGXFSZ although another node kept emptying its log. The kernel does that before it sends a request, so no mount that is paused or cut off could prevent it.
Recalling the size from appenders, as from readers, would narrow it to those, and was not built. `a_log_that_another_node_empties_stays_within_the_limit_on_a_files_size` is expected to fail.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
