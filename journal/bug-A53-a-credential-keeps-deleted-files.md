# A53. A hostile credential can keep deleted files from being freed

State: open

**How it showed.** A read-only credential with no path opens nothing, and says that it holds whatever a census names. Those files are never purged, and `status` does not say why.
By reading, a confined credential can do the same outside its path to removed sealed trees, and to files that have moved between ranks or whose directory is on another.

**Cause.** An open seldom reaches a rank, so a rank cannot know whether a credential did open what it could have opened. Trees have no tokens, and a stub does not say what kind of inode it stands for.

**Mend.** None beyond [A52](bug-A52-confined-credential-stops-all-purges.md) and [A80](bug-A80-two-confined-credentials-keep-everything.md). No data is at risk, and `rankfs credential revoke` ends it. The holder's log names a client that keeps a thousand files or more.

**Tried and failed.** On paper only: tokens for read-only credentials too. The credential would then ask for each candidate's attributes, which is all that an open by handle does, and get its token. If that were refused, it would list every
directory beforehand. A credential that may open every file can keep every file, as a process can on a disk, and only a quota would stop it.

**Test.** The case `a_reader_keeps_every_deleted_file`, which is expected to fail.
