# H3431. The status page has no login, and the authority cannot be rotated

State: open

**Found by** a model that listed the open bugs, by reading the guide.

**How it showed.** Whoever can reach the `web` address sees servers' addresses and the busiest uids, jobs and hosts, over plain HTTP. If the authority's key is stolen, there is no way to a new one. Only [the guide](../docs/security.md) said so.

**Cause.** Neither was built.

**A mend to try.** Serve the page over TLS, to holders of a credential. Let daemons trust two authorities for a while. None has been built.

**Test.** None. Both are missing mechanisms, with no interface that a case could try.
