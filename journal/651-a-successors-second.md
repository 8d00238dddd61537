# 651. A successor's second, and how a node with pages hears of it

**Problem.** A node that is not itself held up for a second must show no old page. But a successor knows no lease on pages until its holder has said hello. It waited for that only until the old holder's lease was over, and an idle client could take 5 s to hear of it ([B3010](bug-B3010-a-handover-lets-a-write-pass-pages.md), [B3011](bug-B3011-a-silent-rack-leaves-old-pages.md)).

## The rank
| Option | Verdict |
|---|---|
| Wait for every absent session until its eviction | On paper. One dead node would stop all writes for 45 s |
| Journal which sessions have leases on pages, and wait only for those | On paper. Nearly every mount has one, so it would spare only the library's clients |
| Keep a read grant for each leased file's directory | On paper. That wait counts from the old holder's last write, so a silent holder uses it up too |
| **A second from when hellos are first taken, and until none has come for 0.25 s** | Built |

The holder's own pauses do not count. A session that the journal already shows as absent is not waited for, so a dead node costs one takeover a second, and not each of them.
A plain lease on pages used to wait for the hellos too. It conflicts with nothing, and a claim never waited, so reads no longer do.

## The client
| Option | Verdict |
|---|---|
| Renew every 0.3 s while there is a lease, and drop the pages when an answer is late | On paper. 12,000 nodes would send 40,000 renewals a second to each rank that they read from, and every takeover would empty every page cache |
| The successor speaks first on the spare connections | On paper. A new session has no spare for up to 8 s, and a rack's failure can take the standby that it leads to |
| **Subscribe to every monitor while there is a lease, and for a minute after** | Built. A worried client did so already |

A node that reaches no monitor at all, while its holder is silent, still hears of the successor late. It counts as cut off.

## Cost
In the simulator, from when the successor is active:

| | Before, by the code | Now |
|---|---|---|
| A write, when all clients are back | At once | At once |
| A write, when one has just died | Up to 0.53 s after a crash, and at once after a handover | 1 s, less what the earlier phases took |
| A read that takes a lease, when one has just died | Up to 0.53 s | At once |
| A new lock, when all are back | At once | 0.15 s ([C3021](bug-C3021-a-newcomer-passes-a-locks-queue.md)) |

So a rack that dies with a holder and some clients costs the other nodes' writes up to half a second more. Names and attributes wait no longer. Each monitor has three times as many subscribers among mounts. That was not measured at full size.

**A wrong guess.** The first scripts gave their nodes no cache, to be rid of their read grants. Two planted breaches then went unnoticed, since such a node gets grants all the same, and the successor waited for those. The scripts now end them by a move, as the tester had.
