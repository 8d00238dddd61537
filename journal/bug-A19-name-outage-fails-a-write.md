# A19. An outage of the name server fails a mount's first write

State: mended

**How it showed.** `ceph.conf` named its monitor by a host name that could not be looked up for five seconds. A mount's first large write was lost with EIO.

**Cause.** Only a time-out counted as an outage. librados reports a failed look-up at once, as an invalid argument.

**Mend.** That counts as an outage too, as does a service record that is not found. Writers and daemons wait, and try again each second.

**Test.** `a_name_that_cannot_be_looked_up_is_an_outage` in `testbed`, and the case `name_outage_loses_a_mounts_first_write`.

**Cost.** A misspelt or missing `mon_host` now makes them wait too, as a wrong address always did. A daemon logs why.

**Review.** librados was given a malformed keyring, a malformed key and no keyring, to see whether those now pass for an outage. The first two give another error, and the last timed out on the absent monitor. Nothing was found.
