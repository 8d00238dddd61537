# C440. A stranger's `chmod` of a name that has gone gives EPERM

State: mended

**How it showed.** Staged as [C186](bug-C186-calls-with-no-request-find-an-old-name.md) is, `chmod`, `chown` and `utime` of an open file's old name gave EPERM for ENOENT, if the caller was not its owner.

**Found by.** An attack on the mend of C186. Fourteen other calls were right.

**Cause.** The mount let the look-up find the old name, and meant to fail the SETATTR that follows. But `setattr_prepare` refuses such a caller before that is sent.

**Mend.** Only a caller whom the kernel cannot refuse is misled (`sets_attributes_next`).

**Test.** `a_stranger_who_changes_an_old_name_finds_nothing`, which failed before.

**Cost.** Such a call can make the file seem deleted in `/proc` ([C63](bug-C63-an-open-file-seems-deleted.md)).
