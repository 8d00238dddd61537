# H24. A credential can destroy the blocks that it once wrote

State: mended

**How it showed.** On Ceph, a credential wrote a file of 1 MiB, and root sealed its directory. The credential deleted the block with its Ceph key, and the file gave EIO.

**Cause.** Its key had Ceph's right to write, which is also the right to overwrite and delete.

**Mend.** The key has no such right. It may call one method, `chunk_create_or_get_ref` of the class `cas`, which every OSD loads by default, and which writes only an object that is missing (`store/src/rados/create_only.rs`).
A store turns to that when its first plain write is denied. `credential issue` refuses a `--data-user` that can delete.

**Test.** The case `a_credential_destroys_a_sealed_file_that_it_wrote`, on a replicated pool, and `a_clients_ceph_key_reveals_nothing_and_writes_only_to_its_own_place`, on an erasure-coded one.
That test used to let a credential overwrite its block. It now wants that refused, and does the damage with a daemon's key.

**Cost.** Each block is copied once more, and a process sends its first blocks twice. Not measured. The OSDs must load the class, and only Ceph 16 was tried. A Ceph user that was made before keeps its old rights, so issue a new credential.

**Review.** Somebody else attacked a sealed file's block with its writer's key, on a replicated pool of Ceph 16. Ceph refused to overwrite, append, truncate, zero, delete, redirect or roll it back, to change its attributes, and to make a snapshot.
It refused `chunk_put_ref` and `refcount.put`, and the allowed method joined in one request with a deletion, a zeroing or `chunk_put_ref`. The allowed method changed no byte: without its flag to verify, with all other flags, 300 times over, or under a made-up snapshot context. The file stayed readable.
