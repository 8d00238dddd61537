# F3160. A restore onto a lost metadata pool finishes an open upgrade

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** The old release's daemons exited afterwards, though nobody had run `upgrade finish`.

**Cause.** Any error in reading the map meant the newest level.

**Mend.** The level is that of any copy of the map, or else the backup's. It is the newest only for a new cluster, a map of a later release, and a backup that is two levels old. The restore says when an upgrade is still open.

**Test.** The case of F3160. It needs a release after 0.3.0, so it was the tester's script that failed there.

**Cost.** A script that restores a backup of the release before onto empty pools must now run `rankfs upgrade finish` before it mounts.
