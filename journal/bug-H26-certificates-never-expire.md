# H26. Certificates never expire

State: open

**How it showed.** A new credential is valid until the year 4096.

**Cause.** Nothing can renew a certificate, or rotate the authority.

**Mend.** None was tried. It lets no credential past its limits, and `rankfs credential revoke` ends one. An end without a way to renew would one day stop the cluster, and so would a wrong clock.

**Test.** The case `a_certificate_never_expires`, which is expected to fail.
