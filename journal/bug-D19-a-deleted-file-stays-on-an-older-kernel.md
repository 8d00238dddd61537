# D19. Before Linux 6.18, a deleted file is not freed if another node has looked at it

State: mended

**How it showed.** It was found by reading, beside [D10](bug-D10-removed-tree-stays.md). One mount had only looked at a file's attributes, another removed it, and its room did not come back in 90 s.

**Cause.** A mount keeps a deleted file for as long as its kernel has it, and asks the kernel to forget it. It was meant to keep none where the kernel cannot be asked, and looked for EINVAL to learn that. But `fuser` does not send the question to such a kernel, and gives ENOTSUP.

**Mend.** Either error means that it cannot be asked.

**Test.** The case `deleted_file_stays_on_an_older_kernel`, which gives the mount an older version in the kernel's greeting. No older kernel itself was tried.

**Cost.** On such a kernel, what is left of [A29](bug-A29-bound-file-vanishes.md) now shows, which this defect had hidden.

**Review.** Another mount removed three files: one open, one mapped, and one held by `O_PATH`. A minute later all could be read on this kernel. With the older version, the third gave ESTALE, and so did a bound file, which the program from before had kept.
The mend stays, since room that never comes back hits every job, and a directory can be bound instead.
