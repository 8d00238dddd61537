# A mount proves the data pool before it serves

**Problem.** [E261](bug-E261-a-mount-with-a-useless-key.md): names and small files need only the ranks, so a mount with a useless Ceph key seemed well until a job's large output was lost.

Only the last option of each list was built.

## The proof
1. *Write a real block under a reserved id, and let the rank collect it.* It needs a rank that is up and has room, and costs a journal record and a deletion for each mount.
2. *Write one fixed object for each credential.* A client's key cannot delete it, and 12,000 nodes that boot together would write to one object.
3. **Read the label, and send a write that the OSD can only turn down.** ENOENT, or EINVAL from the class `cas`, shows that the key, its rights and the class are there. EPERM and EOPNOTSUPP show that they are not. No byte is stored, so this does not show that the OSD's disk works.

A read-only mount proves only the reading. A full pool passes, or nobody could mount to delete.

## While Ceph is down
1. *Refuse.* A node that boots during an outage would stay without its mount.
2. *Wait.* One silent OSD would keep nodes from the names and small files, which are well.
3. **Serve after 10 s, and hold large transfers until the pool has passed,** whatever it says meanwhile. `status` names the client. A case mounts with a wrong key during an outage, puts the right one in place 20 s later, and finds the job's output whole.

A program that uses the library has no such proof, as most never need the pool and connecting takes tens of milliseconds. Its first write connects, whatever its size, and fails with EIO if the key cannot.

## Encryption
Ceph's own default prefers `crc`. rankfs now requires `secure`, unless `ceph.conf` rules that out. Blocks are encrypted already, so clients could have been spared. One rule for all connections is simpler, and it costs little:

| Processor time for 256 MiB, median of 3 (range) | `crc` | `secure` |
|---|---|---|
| The mount, writing | 740 ms (720 to 860) | 700 ms (700 to 840) |
| The three OSDs, meanwhile | 2,910 ms (2,550 to 3,140) | 2,660 ms (2,650 to 2,740) |
| The mount, reading | 380 ms (350 to 450) | 460 ms (440 to 470) |

That is a debug build with Ceph 16.2 on three cores, the two taking turns, at a load of 90. The writes' difference is lost in the noise, and reading may cost 0.3 s more for each GiB. A mount took 66 to 109 ms to start, with its proof. The journal's latency was not measured.

## A quota of objects
The ranks and `df` think in bytes. Scaling by the pool's average object would call a new pool, which has only its label, tiny. So each object that is left counts as a whole block of 4 MiB. With smaller objects the warning comes late, but no later than the quota.

## Review
With a wrong key and with an empty keyring, a mount was refused and the library's first write of one byte gave EIO. A keyring with CRLF worked.
