# C33. `fchmod` is refused to an owner whom another node has just named

State: a limit of FUSE

**How it showed.** Another node gave a user a file that the user had open here. `fchmod` and `futimens` then gave EPERM, until something on this node looked at the file.

**Cause.** It came with `default_permissions` as the default ([H7](bug-H7-kernel-checks-nothing.md)). The kernel judges those calls by the owner that it last heard of, and sends no request first.

**Mend.** None. `fuse_setattr` calls `setattr_prepare` before any request, so the mount has no moment in which to answer: the kernel must have the new owner before the other node's `chown` returns. A mount could see to that by holding the file's lock, through a touch, from the revoke until the change is visible. But a rank knows nothing of openings, and does not wait for a client whose lease has run out. So every node would have to renew its leases for as long as it had any file open, and take a touch at each commit of another's. Meanwhile, call `fstat` first, use the path, or mount with `-o nodefault_permissions`.

**Tried and failed.** The mount looked at each open file's owner every millisecond, and had the helper touch the file when that changed. An `fchmod` 0.3 s after the `chown` then worked 40 times of 40, where it never had. But one straight after it still failed 34 times of 40, and every open file kept a lease alive. It was undone.

**Tried again.** A `chown` recalled the file's size, as a truncation does, since that touch brings the owner too ([the patch](bug-C33-a-chown-recalls-the-size.patch)). `fchmod` then worked 10 times of 10 on a descriptor that reads through the cache. It still failed 10 times of 10 each on one that only writes, on a direct one and on a directory's, which have no lease. And beside a paused node with the file open, the `chown` had not returned after 15 s. It stays out.

**Test.** The case `new_owner_cannot_fchmod`, which is expected to fail.

**Cost.** None.

**Review.** Somebody else stopped the mount's process, and `fchmod` gave EPERM all the same. So it makes no request, and a node that cannot be reached will give the old answer whatever is built, unless the `chown` waits for its eviction.

**Checked in the kernel's source.** `fuse_do_setattr` begins with `setattr_prepare`, which only a mount without `default_permissions` overrides.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** `nodefault_permissions` changes nothing, so it is no way round this.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
