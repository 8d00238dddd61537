# A1400. A purge deletes files that a confined or squashed mount is reading

State: mended

**Found by.** A model that tested the release, with `user/purge-takes-a-file-that-a-limited-mount-reads.py`.

**How it showed.** A job published its results by hard link, and its work directory was removed. Reads through a mount with `--path` or `--root-squash` never moved their time of access, so `rankfs find --unused-for 30d --delete` took them.

**Cause.** A query got the token of the handle by which it was routed, and notes of reads are routed by rank. With no token, the rank judged each file by the directory where it was made, and passed over it in silence.

**Mend.** The client's machine takes the tokens from the query itself (`Tokens::attach_to_query`), and each note has its own. `Query::subject` names every kind of query, so a new kind cannot be forgotten. `Layouts` has only its first file's token. It reads ahead, and a file that it leaves out is asked for by itself.

**Test.** The case `a_limited_mounts_read_of_a_linked_file_keeps_it_from_a_purge`, which fails without the mend.

**Cost.** A token in each note of a limited credential, and a byte in any other. The message has changed.
