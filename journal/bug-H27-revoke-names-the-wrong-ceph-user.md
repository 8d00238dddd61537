# H27. Revoking a server's credential names the wrong Ceph user

State: mended

**How it showed.** `credential revoke` tried to remove a Ceph user that only a client of that name would have. It did not say that the machine still had the daemons' key, which opens both pools.

**Cause.** It took every credential for a client's.

**Mend.** It looks up the role, and for any other names the shared user whose key must be changed. Outside the issuer's folder, where the role is unknown, it says both.

**Test.** `a_clients_ceph_key_reveals_nothing_and_writes_only_to_its_own_place`, in `crates/rankfs/tests/cluster/access`.

**Cost.** None.

**Review.** Somebody else ran that test, and it passed. The next check of the cluster then failed, twice out of twice, since the file that the test had damaged was not yet purged. The test now puts the block back.
