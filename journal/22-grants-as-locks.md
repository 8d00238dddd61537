# What an absent client may block

**Problem.** After a takeover, only the clients know their capabilities and early replies. CephFS therefore serves
nobody until every client is back or evicted: one dead node stalled a rank for 69.8 s. The starting design journals
coarse grants, so that an absent client blocks only its own directories. Working through it showed four gaps.

1. **A write grant on `/work` would block every path through it.** A job that makes two directories there and then dies
   with the server would stop all others for 45 s. Now a directory's own name and permissions change early only under
   grants on both it and its parent, and renaming a directory is never early. So a lookup of an existing subdirectory
   never waits for its parent's writer. The option of making `rmdir` always safe-only was simpler, but costs a commit
   (3 ms) for each directory in an `rm -r`.
2. **A client can name an inode that the successor has never heard of,** by linking its own early-created file from
   another rank before its replay has arrived. The successor must wait rather than say "no such file". It can tell from
   the number, which lies in that session's range.
3. **"Never renewed past an unanswered revoke" is not needed.** Revokes and renewals share one ordered connection, so a
   client that has the renewal has seen the revoke. Each revoke just remembers the lease end at the time it was sent.
4. **Absent names cannot be enumerated,** so a directory that leaves the rank cannot revoke them one by one. Those with a
   read grant on it empty their whole cache instead. Migrations are rare enough for that.

The 45 s of an absent client run on through takeovers: see [50](50-overload-must-not-feed-itself.md).

A session earns a write grant by its own `mkdir`, or by two changes in a row with nobody else's in the last 5 s. It
loses it after 2 s idle, or to any other writer. Readers do not end it: they wait for one commit at most.
Writers who share a directory earn [prefixes of its names](32-the-shape-of-grants.md) instead.
