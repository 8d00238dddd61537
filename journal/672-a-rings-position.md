# 672. io_uring's position on older kernels

## The problem
For an opening with `FOPEN_DIRECT_IO`, Linux 6.1 and 6.12 carry an asynchronous call with `O_DIRECT` out at once, and do not move its position. After a short count, io_uring transfers the rest at the old one
([A3112](bug-A3112-a-rings-write-lands-in-the-wrong-place.md), [B3113](bug-B3113-a-ring-reads-past-the-end.md)). Linux 7.3 moves it.

## The options
| Option | Verdict |
|---|---|
| Ask for `FUSE_ASYNC_DIO` | Rejected on paper. A write that lengthens its file still ends within the call, and all direct parts would be sent at once, in the background |
| Refuse no part but a call's first | A ring's calls cannot be told apart, so a stream would never meet its quota |
| No `FOPEN_DIRECT_IO` for an opening with `O_DIRECT` | Chosen. The kernel's other path is right. It cannot cover `fcntl`, `O_APPEND`, or a mount that refuses writable mappings |
| For those, refuse every transfer of a ring's | It would break programs that never meet a short count |
| For those, answer the retry of a read with 0 bytes | If a program's own read were taken for a retry, it would see a false end |
| For those, fail the retry | Chosen. io_uring then gives the bytes that it had, which is the true count. A mistake costs one error |

A read's retry is its thread's next request, for just the rest, with `io_read` on its stack. A write's has the refused bytes, for an earlier offset.

## Not known
No kernel between 6.12 and 7.3 was run, so all of them are taken to have the fault. Some send a ring's transfers that way even without `O_DIRECT`. If one of those does not move the position either, this does not cover it.
