# C2321. A forbidden rename of a lent directory reports success

State: mended

**How it showed.** It was never released. Once the mount no longer looked at callers who may not change a directory ([456](456-stored-answers-and-receipts.md)), such a caller's `rename` returned 0 in 3 of 150 rounds, while another node made that same rename. Nothing was changed.

**Cause.** The old name was lent, and so had no look-up. The look-up of the new name found the same directory, and the kernel answers such a rename by itself before it checks permission.

**Mend.** If a look-up finds a directory that the kernel has under another name in the same parent, and its caller is seen to be in that rename, it gets a stand-in (`live/names.rs`). The kernel then goes on to refuse it.

**Test.** `a_forbidden_rename_of_a_lent_directory_never_succeeds`, which fails with `RANKFS_BREACH=KernelAnswersRenames`.
