# A53. A hostile credential can keep deleted files from being freed

State: open

**How it showed.** A read-only credential with no path opens nothing, and says that it holds whatever a census names. Those files are never purged, and `status` does not say why.
By reading, a confined credential can do the same outside its path to removed sealed trees, to removed directories, and to files that have moved between ranks or whose directory is on another.

**Cause.** An open seldom reaches a rank, so a rank cannot know whether a credential did open what it could have opened. Trees and directories have no tokens, and a stub does not say what kind of inode it stands for.

**Mend.** None was tried beyond [A52](bug-A52-confined-credential-stops-all-purges.md). No data is at risk. `rankfs credential revoke` ends it, so `status` should at least name the session that keeps the most.

**Test.** The case `a_reader_keeps_every_deleted_file`, which is expected to fail.
