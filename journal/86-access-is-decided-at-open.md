# Access is decided when a file is opened

**Problem.** A rank judged each request of a confined client by where its file was at that moment. Tests from outside lost data to that
in three ways. While a large directory moved to another rank, its files pointed at a parent that had not arrived, so they counted as outside and their
buffered writes were refused. A file that someone else published with `ln` and `mv` got a parent outside. And a scratch file lost its parent altogether when its
removed directory was purged. A fourth test went the other way: a hostile client kept a write grant alive in a directory that had left its path, and at
the next takeover sent a replay of a change that had never been answered. A successor took any replay inside a grant on trust.

POSIX decides at `open`. But an `open` never reaches a rank, since the client decides it from its cache, and a successor cannot take the client's word.

**Options.**
1. **Mend each case.** The client already sent up to four names by which it had found the file (its *vias*), and the rank looked them up. Remembering the name
   of a new file too would have mended the first two cases, and never the third, where no name is left. Not built.
2. **Tell the rank of each open,** and journal it. That is a round trip and a commit for every `open`, and state that must follow a file between ranks. Not built.
3. **A token that comes with the file's attributes.** The rank signs the inode, the access and the credential whenever it shows a file to a credential that has a
   path or squashes root. The client keeps the token while the file is open, and attaches it to each request. Chosen (`495fdb7`).

The token is for a credential and not for a user, because a client says which user asks, and a hostile one would say whatever suits it. So it records the most that *any* user
of that credential could open the file for. That is also what lets one cached token serve every user of a mount.

Tokens made the vias needless, so those are gone. A look-up of a hard link inside the path gives a token even when the inode is on another rank. The vias were also the
field with which one test filled a server's memory.

**The key.** The design asked for a journaled key. A key for each rank would have to travel with every file that moves, so there is one for the cluster. The first monitor
makes it, and it is stored with the rank map and given only to servers. It is never rotated: a token names its credential, and names are not reused, so revocation ends it.

**Receipts.** An early reply carries a MAC of its session, request, result and time. A replay with a true one skips the check of its path, as it must, since the directory may have
moved since. One with a false receipt is run as a new change. I first meant to leave the result out of the replay, and check the MAC against the result of running it again. But then any
difference in a replay would turn it into a new change, so the client sends the result that it was told. Reading that code showed another hole: a refusal could be answered early, and its
replay would then have skipped the very check that refused it. Refusals are now always safe replies.

**Which MAC.** Nanoseconds for one, as the best of 300 batches on a machine under other load:

| Bytes | Keyed BLAKE3 | SipHash-2-4, 128 bits |
|---|---|---|
| 122, a create's receipt | 148 | 65 |
| 4,096 | 1,438 | 1,604 |
| 65,536 | 10,522 | 26,643 |

BLAKE3 stays, since small files are to travel inside their changes. I had guessed that the hash would be the cost, and it was the encoding: a whole receipt took 586 ns when it was encoded into
a growable buffer, and takes 320 ns on the stack. A token takes 121 ns. A rank that makes 100,000 early changes a second spends 3% of its thread on receipts.

**A client's id** owns its file locks and shows in the status, and a client used to choose it. It is now a MAC of the credential's name and a secret of the client's. A plain hash would have let an attacker
search offline for a secret that gives any one of 12,000 victims' ids.

**What it costs in safety.** A hostile client keeps every file that it was ever shown, as a hostile program could by holding them all open. Moving a directory out of a path takes away its names, and not
the files that were seen in it. Tokens that expire would not help, since the same client would renew them. To end that access, revoke the credential.
