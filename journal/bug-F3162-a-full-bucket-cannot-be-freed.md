# F3162. A bucket at its quota can never be freed

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** `backup --keep 1` failed with QuotaExceeded each time, and gave up nothing.

**Cause.** The lock and the folder's mark were written before any deletion.

**Mend.** The mark is written only if it is missing. With no room for the lock, a backup may delete for as long as nobody else has one, and takes it before its first write. See [681](681-late-requests-in-s3.md).

**Test.** The case of F3162, which fails on 0.3.0. The tester's script, on Ceph's gateway, passes.
