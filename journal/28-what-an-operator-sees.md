# What an operator sees

These choices were argued and then tried, not measured: none is about speed.

**One list of warnings.** `health.rs` turns a status into causes and remedies. The command prints them, the page shows
them, and the metrics count them by code, so the three cannot disagree. The monitor's state machine knows nothing of it.

**Metrics come from the monitors, not from each server.** Beacons already carry the counters. Servers come and go and
change ranks, so scraping them would need discovery, and a dead one reports nothing just when it matters. The price is
that each monitor repeats the series, which the alert rules fold with `max`, and that there are no latency histograms.
Paths are never labels: any user could then multiply the series.

**Who serves the page.** There is one `web` address and three monitors.
- The leader alone: the page would vanish with the quorum, which is when it is wanted.
- A port for each monitor: no address is then the page's.
- Each tries to bind it, four times a second, for ever. We chose this. On one machine a survivor takes the port, with
  `0.0.0.0` every machine serves it, and a floating address should work too, though we did not try one. An open page
  learns the other monitors from the status and moves on to them. For that the monitors allow each other's origins, and
  no other site's. We saw both cases in Chromium, the second on network namespaces.

**File names are hostile.** The page builds text nodes and never markup. Its script is a file of its own, not inline, so
that the content policy can forbid every inline script as a second defence.

**A folder for each role on each machine.** Copying the cluster's folder would hand out the authority's key. A keyring
is cut down to one user's key, and `ceph.conf` to the lines that find the cluster, because either may hold the admin's
secret. `init` tries the clients' key on the metadata pool and refuses if it works: a capability that is too wide
otherwise never shows.

**The guide was run, not read.** Its code blocks were extracted and executed unchanged, on four network namespaces and a
one-OSD Ceph with cephx, from the installed package. `ssh` and `scp` were stand-ins, and so was `systemctl`, which ran
each unit's `ExecStart` as its user. So the units' sandboxing has passed `systemd-analyze verify` and has never run.
A job on the mount did 518 rounds through the rolling restart with no failed call.

A wrong guess: we took `systemd-analyze verify rankfs-server@10.0.0.1:7100.service` failing for a bad unit name. The
tool reads a colon as `FILE:ALIAS`; a colon is legal in a unit's name.
