# H24. A credential can destroy the blocks that it once wrote

State: open

**How it showed.** On Ceph, a credential wrote a file of 1 MiB, and root sealed its directory. The credential deleted the block with its Ceph key, and the file gave EIO.

**Cause.** A Ceph key that may make an object may also overwrite or delete it.

**Mend.** None. The credential can change an unsealed file through its token anyway ([H23](bug-H23-a-credential-keeps-what-it-was-shown.md)), so this matters for sealed trees, snapshots and backups. No reader is given wrong bytes. Copy such a tree with another credential before sealing it.

**Tried and failed.** On paper only. Ceph's capabilities have no right to create alone, short of a class that would have to be installed on every OSD. The other way is for a server to copy each block to a place of its own, which doubles every large write, and sends it through a rank.

**Test.** The case `a_credential_destroys_a_sealed_file_that_it_wrote`, which is expected to fail.
