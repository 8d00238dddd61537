# E261. A mount with a useless Ceph key loses every large file

State: mended

**How it showed.** Ceph 20.2.4 issues keys that the librados of Debian 12 cannot parse. The node mounted and wrote small files. A large one got EIO at `fsync` and stayed empty, and `status` said healthy.

**Cause.** The data pool was first needed at the first upload, and a failure to open it failed that upload.

**Mend.** See [183](183-a-mount-proves-the-data-pool.md).

**Test.** `mount_that_could_not_store_a_block_is_refused`, its twin for the local store, and `mount_from_an_outage_loses_nothing_by_a_wrong_key`. They fail on `44879182`. The key is a made-up one of that kind, on Ceph 16.2.

**Cost.** A mount waits for its connection to Ceph, and for 10 s if Ceph is down.
