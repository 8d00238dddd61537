# A53. A hostile credential can keep deleted files from being freed

State: no mend is possible

**How it showed.** A read-only credential with no path opens nothing, and says that it holds whatever a census names. Those files are never purged, and `status` does not say why.

**Cause.** An open file must stay for as long as it is open, and this credential may open every file.

**Mend.** None can keep it out. Whatever a rank might demand as proof of an open, be it a token, a message at each open or a renewal, the credential can get by opening the file. It needs no name for that: the census gives it the number, and an open by
handle is legal until the purge. If that were refused, it would list the directories beforehand. It then sends just what an honest node sends on which a backup job has every file open.
So a rank that purges one of its files, or evicts it beyond some number of them, does the same to that node, whose job loses a file that it has open. A process can do as much on a disk. Only an administrator knows which of the two it is.

No data is at risk. The holder's log names a client that keeps a thousand files or more, and `rankfs credential revoke` ends it. To keep a credential from doing this, give it a `--path`. What that one can keep outside its path is under [H5](bug-H5-one-session-stops-purges.md).

**Test.** The case `a_reader_keeps_every_deleted_file`, which is expected to fail.

**Review.** The proof holds for a credential without a path. Any limit on the number, bytes or age of what it keeps would take an open file from an honest node. A squashed one is no different, since `O_PATH` holds a file that it may not read.
The proof does not cover the silence of `status`, which could name the client as the log does. Nor does it cover a confined credential, which is under H5.

**The status.** It now names, for each rank, the client that has claimed the most deleted files in each of the last three censuses (`rank/src/background/keepers.rs`). That is no warning, since an honest job looks the same. The case `status_names_the_client_that_keeps_deleted_files` fails without it.

**Cost.** None for what is left, since nothing was changed for it.
