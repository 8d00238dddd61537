# B81. Each lengthening of a mapped file waits a second, with no other writer

State: mended

**How it showed.** It came with the mend of [B77](bug-B77-sendfile-after-o-trunc-finds-nothing.md). The file's last page was dirty, and a descriptor that had been opened with `O_TRUNC` was unused, as after `> file`.

**Found by.** A tester of the mends, on real processes.

**Cause.** The kernel's size counted as perhaps zero, so the truncation first gave it the true one ([B6](bug-B6-a-growing-log-reads-as-zeros.md)). That waited for a write-back, which the truncation held up.

**Mend.** That doubt alone no longer causes the step. A kernel that has emptied the file has no page whose tail it could put zeros over (`may_have_tail_before` in `mount/src/kernel/sizes.rs`).

**Test.** The case of B81. Six lengthenings took 5.03 s without the mend, and 0.02 s with it.

**Cost.** None.

**Review.** On real processes the case's six lengthenings took 0.03 s, as they did before B77 was mended, and the bytes were right. That no tail is left unguarded was only read.
