# A2374. `up --store rados` cannot mount with Debian 13's Ceph

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** The mount was refused, and the message blamed the key.

**Cause.** Those builds have a relative `osd_class_dir`, and the OSDs inherited the caller's working directory.

**Mend.** Ceph's programs are started in `/`.

**Test.** By hand, since it needs that Ceph. With 18.2.7 the release is refused, and this build mounts.
