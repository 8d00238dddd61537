# B1033. An untraced caller's plain write gives EINTR after another node's

State: mended

**How it showed.** It came with the mend of [B5](bug-B5-append-by-flag-overwrites.md). `echo mine > status` failed if another node wrote the file between its `open` and its `write`. Neither bash nor the C library's streams repeat the call.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** Its request is, byte for byte, that of an append by `RWF_APPEND`, which would destroy the other node's synced bytes.

**Mend.** For a program of 32 bits, the kernel's stack now shows that its call is plain, so it is neither refused nor slowed. For a caller that the mount cannot trace there is none: the mount must refuse both calls or neither, and the refusal comes before any harm.

**Test.** `a_plain_write_of_32_bits_is_not_refused` fails without the mend. `an_unseen_shells_echo_is_refused_after_another_nodes` is expected to fail.

**Cost.** A look at the stack for each write at the end whose call is unknown. Not measured.

**Why a lease on the file's end would not end it.** That would give a kernel the new size before another node's write returns. But two kernels can each pick the same offset before either sends a request, and no answer moves an offset. The loser's request is then the same for a plain write and for an append by flag, which need different places. So a lease would only narrow this, [B5](bug-B5-append-by-flag-overwrites.md)'s rest and [B88](bug-B88-the-position-after-an-append.md) to calls that overlap, and to silent nodes. It was not built.

[431](431-a-second-look-at-the-proofs.md) checks the proof.

**The rest has ended.** A mount that cannot trace no longer starts ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). io_uring still gets EAGAIN, which is part of B5.
