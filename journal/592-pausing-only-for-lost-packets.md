# 592. Clients pause only while the holder loses packets

**Problem.** [The pauses](532-keeping-the-queue-out-of-the-network.md) that drain an overfull link also began when cores were short ([G2602](bug-G2602-pauses-on-saturated-cores.md)). It had been seen only on a busy machine, as longer calls.
On a quiet one it was much worse: **`kestrel` on 32 cores made 0.6 of the calls that `bec01b4e` made.**

All figures are from quiet machines of 32 cores, with release builds that had no link-time optimisation.

## Finding the cause
`rankfs bench kestrel --store rados --scratch /dev/shm --faults 0 --seconds 8`. The jobs' calls are compared, since the old build counts shadow queries as requests. The two halves ran on different machines, each with its builds in turn.

| | Thousands of calls a second | The longest call, s |
|---|---|---|
| `bec01b4e` | 57, 52, 70 | 1.5, 2.4, 2.3 |
| `968c2e3c` | **35, 24, 40** | **7.8, 8.1, 7.3** |
| With pauses of at most two rounds | 36, 39, 39 | 6.9, 5.1, 5.0 |
| `bec01b4e`, on the second machine | 58, 57 | 1.8, 1.6 |
| With pauses of at most half a round | 52 | 4.5 |
| With no pauses | 48, 54 | 2.1, 1.5 |
| With no pauses, and no round trip measured | 51, 54 | 2.3, 1.9 |

A *round* is the time in which the holder serves each delayed session once, at its rate of the last second. The first run of the last two rows and of `bec01b4e` was under a profiler.

So the pauses were the cause, and measuring costs little. The entry's own load agreed, on three cores, with 240,000 a second offered:

| The longest pause | Thousands of calls a second | The longest call, s |
|---|---|---|
| Unbounded | 10.4 to 13.3 | 3.5 to 5.5, in six runs |
| Four rounds | 9.7 to 13.3 | 4.0 to 4.7, in six |
| Two rounds | 10.5 to 14.8 | 2.4 to 3.4, in six |
| One round | 10.2 to 11.8 | 2.2 to 2.7, in three |
| None | 12.6 to 14.9 | 1.1 to 1.8, in three |

**My first guess was that a bound would do,** as in [the patch that had been left](bug-G2602-bounding-pauses.patch). It only softens the harm. When the shortage is elsewhere, a holder's rate is low because little reaches it, and so its round looks long.

## Telling the two queues apart
| Where the queue is | Packets that TCP sends again |
|---|---|
| In the holder's link, in the first seconds of `scripts/bad-links` | 37 to 80% of those that its machine sends |
| At the cores: `kestrel` on 32 | 0.02 to 0.1% |
| At the cores: the small load, in each second | 0.07% at most |

**So a holder tells of a crowd only while its machine sends at least a tenth of its packets again** (`rankfs/src/commands/losses.rs`). If it cannot read that count, it behaves as if it did. No message changes: the holder tells of fewer delayed sessions, which already bounded the pause.
- Pauses end the losses. If they then stopped at once, the link would fill at a stroke, which [can cost a rank](bug-G2600-a-link-that-fills-at-a-stroke.md). So the bound shrinks to nothing over 30 s.
- The count is the whole machine's, since its servers share the link.
- The monitors still hear the true number of delayed sessions.

I did not have clients subtract their own lateness. That would leave the half of the queue that is at the server's threads.

## The bound, on a link that is really full
`CUT=no CLIENTS=900 RATE=1800 PACKETS=3000 WORKERS=2 scripts/bad-links`, three times with each of two queues, before the rule about losses was added.

| The longest pause | Calls a second, 20 to 25 s after the link filled | The oldest call then, s | Runs of six with a takeover |
|---|---|---|---|
| Unbounded | 1,085 to 1,137 | 5.7 to 7.2 | 4 |
| Four rounds | 1,094 to 1,169 | 5.4 to 6.8 | 4 |
| **Two rounds** | 1,082 to 1,153 | 4.5 to 6.7 | 3 |
| One round | 1,102 to 1,247 | 3.1 to 4.5, and once 25 | 3 |

One round is a little better here. I kept two, because the rate counts requests, and a mount with many jobs puts several in a packet.
These runs also show that G2600 is commoner than its entry had said: 14 of 24.

## With the mend
`968c2e3c` with it, built for release, on three cores of a busy machine. One run each:

| Queue | Calls a second, in periods of 5 s. The link fills in the second | The longest call, s | Takeovers |
|---|---|---|---|
| 2,000 | 934, 139, 215, 905, 1,061, 1,155 | 11.1 | 0 |
| 200 | 881, 398, 805, 937, 1,034, 1,117 | 11.7 | 1 |

G630's case passed, and so did the simulator's tests. The three new tests failed without the mend.
Another model attacked it. With a link that is full only towards the holder, the longest call took 14.1 s against 14.2 before. With a queue of 20,000 it took 36.8 against 37.4, and in a run of 150 s, in which the pauses can fade, 12.4 against 12.5.
[At full size](593-the-last-run-at-full-size.md) no link collapsed.

On 32 quiet cores, in turn with `bec01b4e`, `kestrel` with the mend made 61,900 and 77,200 calls a second, against 71,700 and 84,800. **That is 0.9 times, where the aim was 1.5.** A profile of each build without the pauses showed no function that explains the rest, and a little more idle time.
