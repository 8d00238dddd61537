# What a block is, and who may write it

**Problem.** A block was a file's bytes, in the clear, in a pool that every client's Ceph key opened whole. With the key of
a credential that was confined, read-only and revoked, `rados get` read a 0600 file outside its path, and `rados put`
changed what others read, with no error. There are three separate needs here. A Ceph key must reveal nothing. Nobody may
change what a reader gets, although every reader has the block's key. And one credential must not destroy another's blocks,
which no cryptography can prevent.

Two limits shaped the answer. A random read of 4 KiB must stay one small read of the store. And the reference to a block is
in a row, for every extent of billions of files, so it must be small.

## The format
A block is encrypted under 128 random bits of its own, in segments of 16 KiB. After the segments comes an index, which has
each segment's hash and tag, and then the inode number of the file that the block was written for. The extent holds the key
and the hash of the index. A reader fetches the index once (10 KiB for a block of 4 MiB), together with its first read.
After that it reads only the segments that it needs.

**Why a hash, beside an authenticated cipher.** The cipher's tags keep out only those who lack the key. Anyone who may read
a file has the key, and could encrypt other bytes under it.

**Why a flat index, and no tree.** A Merkle tree would let a cold reader fetch a few hundred bytes of proof in place of 10 KiB.
A block has at most 256 segments, and a read of the store costs about the same for either, so the tree was not built.

**The cipher.** One core, 16 KiB at a time, in GB/s. These are the best of five runs by the thread's own CPU time, on a loaded
machine with AVX-512, at optimisation level 2 without debug assertions.

| AES-128-CTR (`aes` and `ctr`) | ChaCha20 (`chacha20`) | AES-128-GCM (`ring`) |
|---|---|---|
| 1.4 | 2.1 | 6.5 |

My first choice was counter mode (`d4e76f5`), because the hash already authenticates and GCM does strictly more work. That was
a wrong guess: a whole block went through at 0.9 GB/s. `ring` has hand-written assembly for GCM, and TLS already uses it. Its
tags cost 16 bytes for each segment, and they catch a wrong key as well (`380f2d8`). Link-time optimisation might bring the
first two closer, which was not tried.

**The segment's size.** BLAKE3 hashes 16 pieces of 1 KiB at once, so shorter inputs leave its vectors part empty.

| BLAKE3, 4 KiB | 8 KiB | 16 KiB | 64 KiB | SHA-256, 4 KiB |
|---|---|---|---|---|
| 2.6 | 4.3 | 5.2 | 5.5 | 1.5 |

With segments of 4 KiB a random read would move a quarter of the bytes, but hashing would take twice as long and the index would
be four times as large. With the copies that go with them, encrypting and reading whole blocks from memory came to 1.4 to 1.5 GB
for each second of CPU time, in the development build on that loaded machine (`cargo run --example speed`).

**The reference** is at most 62 bytes, where an id was at most 9: the place (8), the id, the size, the key (16), the digest (24) and a flag.
A digest of 128 bits would stop a forger, but the block's own writer could find two contents with one digest in 2^64 steps, and
swap them after the file had been reviewed or sealed. With 192 bits that takes 2^96.

**Room for packs.** Nothing in a block's bytes depends on its name or its offset in a file. So an append can be uploaded before
it has a place, and a rank can later copy small blocks into one large object without touching their keys. The reference will
then need an offset in that object.

## Where a credential may write
Ceph can limit a key to a RADOS namespace or to a prefix of object names. **Prefixes won.** Every client must read every place,
and librados ties a namespace to an I/O context, so namespaces would have meant a context for each place and a wider store
interface. A prefix is just part of a name: the local store and the simulator needed no change, and `rados ls` still shows everything.

The place is a hash of the credential's name, so there is no table of places to keep. The rank tells a client its place with
each reservation, and refuses an extent that names another. `credential issue` makes the Ceph user, and `credential revoke` removes it.
A user that an administrator brings is tried against Ceph first, since a key that can write anywhere would undo all this silently.

On real Ceph, with the `rados` program, a read-only key lists and fetches a block and finds none of its text there. Neither it nor
another credential's key can overwrite or remove the block. The writer's own key can, and readers then get EIO. After
revocation that key no longer connects (`access/ceph_keys.rs`).

**What is left.** A credential can destroy what it wrote itself, since Ceph has no right to create an object without the right
to overwrite it. Only a copy by the rank would end that, at twice the traffic.

## Files that were imported without contents
`rankfs import` makes files that have a size and no extents, and a missing extent means a hole. So they read as zeros.

An extent of a new kind, "unknown", would have let such a file be filled in piece by piece. Reads, compaction and truncation
would all have had to learn it, and a file of 100 GiB would have needed 25,600 rows to say nothing. But every write and truncation
raises a file's version, so only an import can make a file that has a size and version 0. That needs no new field. The rank
refuses to read or change such a file, except to empty it.

Plain `rsync -a` still skips these files, because their sizes and times are right, and keeping those is what an import is for.
The command now prints the `rsync` line that works, and a test runs the line that it prints.
