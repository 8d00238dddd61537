# H264. Small files reach Ceph in the clear

State: mended

**How it showed.** A trace of a holder had a small file's text. So had its journal's names and block keys.

**Cause.** Ceph prefers `crc` to `secure`, and rankfs left that alone.

**Mend.** It requires `secure` unless `ceph.conf` allows only `crc`, or has no cephx. A daemon that speaks only `v1` is still reached in the clear, and so is one OSD by another, which is for Ceph to set.

**Test.** `small_file_reaches_ceph_encrypted` taps the loopback interface, and also shows that the tap sees the text with `crc`. It fails on `44879182`.

**Cost.** See [183](183-a-mount-proves-the-data-pool.md#encryption).
