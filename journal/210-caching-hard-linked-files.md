# 210. Caching the counts of hard-linked files

## The problem
A file with several names never had its counts leased, so that a link to a busy reference would wait for no revoke, and after a takeover for no absent client. But conda and uv make nothing but such files, and each `stat` asked a rank.

| Option | Verdict |
|---|---|
| Lease them like any other file's | On paper. Each link would take back everybody's lease on the reference's directory, and after a takeover wait 1.6 s for any dead node that had looked there |
| Only those that have never had three names | On paper. A second environment from one cache gives three |
| Lease them once their ctime is old, and revoke only then | On paper. Safety would rest on wall clocks |
| **Lease them once their ctime is 2 s old, always revoke, and journal a read grant of its own** | Chosen. The clock only decides what is worth leasing. The grant's key is the directory's number with its bits flipped, so no format changes |

A whole directory's lease still does not cover them. Instead a client that has missed four of its files asks for a page of 128 with their attributes.

## What it gained
Requests in `rankfs bench trees --scale 0.2`, for a tree of 1,347 files. [212](212-scanning-ahead.md#times) has times.

| | Before | Leased | And by pages |
|---|---|---|---|
| A warm start of Python from a second conda environment | 621 | 0 | 0 |
| Look-ups and `stat`s to read that environment on another node, and start it on a third | 8,521 | 1,602 | 401, and 84 listings |
| The same to make it, with [211](211-what-a-reply-leases.md) | 11,332, of which about 4,000 for [lack of checksums](211-what-a-reply-leases.md#what-each-gained) | 1,476 | 376, and 62 listings |

## What it costs
The first link after a rest waits for a revoke, and so for up to a second if a node that had the counts has died. A session has two read grants in such a directory.
`LinksRevokeNothing` is the planted breach.
