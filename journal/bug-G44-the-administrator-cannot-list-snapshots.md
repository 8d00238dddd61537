# G44. The administrator's own folder cannot list snapshots

State: mended

**How it showed.** In a folder that `rankfs init` had made, `snapshot create` worked and `snapshot list` said that `client.pem` does not exist.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Anyone may list snapshots, so the command asked with the credential `client`. That folder has only `admin`.

**Mend.** Unless a credential is named, it uses `admin` if that can be loaded and `client` cannot. `rankfs fs` and `rankfs mount` still need to be told, since what they may do depends on it.

**Test.** The case `administrator_cannot_list_snapshots`, which fails without the mend. It takes `client` out of a local cluster's folder, since `init` needs Ceph.

**Cost.** None.

**Review.** Its case fails on the old program, and passed ten times. A folder from `rankfs init` was not tried.
