# G2803. Installing the package restarts the daemons, where `needrestart` is automatic

State: mended

**How it showed.** On Debian 12 with `needrestart` set to restart by itself, `apt install` of a new release restarted the machine's monitor and its server. A site that installs on all machines at once would stop the whole cluster for a takeover, and before it had meant to upgrade.

**Mend.** The Debian package has `/etc/needrestart/conf.d/rankfs.conf`, which leaves the units `rankfs-*` alone.

**Test.** By hand, in a container with systemd: the same installation now lists both units as deferred. CI has no systemd.
