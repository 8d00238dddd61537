# A1321. A purge takes files whose reads move no time of access

State: mended

**Found by.** Testers, which were models. The symlinks were known. All were staged on the release.

**How it showed.** `--unused-for` removed a file that had just been read for the second time that day, one that had just been read from the page cache, and a symlink that had just been followed.

**Cause.** A time of access moves once a day. The kernel serves an open file's pages, and follows a symlink, with no request.

**Mend.** A file whose time of access is later than its mtime counts as read until a day after that. The last close of a file that was being read counts as a read. `--unused-for` removes no symlink. See [journal 370](370-what-a-purge-can-prove.md).

**Cost.** A file that has been read goes a day later. Symlinks need `--older-than`.

**Test.** `reads_that_move_no_time_of_access_count_too`.
