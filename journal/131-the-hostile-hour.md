# 131. The hostile hour: memory, and a rename that takes ten turns

**Problem.** [Entry 112](112-checking-steps-1-to-3.md) left three failures. A simulated rank charged a credential more than its worst case. In an hour against real servers, one grew by 2,541 MiB of 2,048 allowed,
and 2,047 bystanders' renames took over 250 ms.

## The account (seed 4,844,750)
There were two causes. A replay was charged in its queue, and again for each copy that was run or answered, which is how a session came to hold three times its limit. And a result was charged only once it existed, when nothing could refuse it.
A replay now hands its one charge on, and a change pays for its result when it is let in (`7c735d6`). The limits are as they were.

## Huge pages
Servers and monitors now turn them off, as mounts do ([76](76-a-mounts-memory.md)). I had expected that to slow a rank, whose time goes to cache misses. It did not, in `bench saturation --clients 1000` on 8 idle cores, in turn:

| | Safe changes a second | Reads | The holder's peak | The standby's |
|---|---|---|---|---|
| With | 39,700, 42,000 | 62,900, 69,000 | 246, 275 MiB | 304, 276 |
| Without | 42,400, 42,100 | 65,300, 64,600 | 187, 185 MiB | 156, 179 |

## The renames
I looked for one long turn, a long queue or a throttled journal. A build that logged those found none: on 8 cores the longest turn took 27 ms, two appends took over 40 ms, and nothing waited 30 ms to be taken in.
A rename between ranks is simply long. It was twelve messages and two appends in a row. Each message waits for the end of a turn, and for three threads to get a core from an attacker who uses them all.
Of 680 renames that took over 50 ms to get their rows, 664 were the confined bystander's, because the check of its path fetched the target directory, then the directories above it, and then the name.

| Change | Why |
|---|---|
| A limited credential fills only part of a turn, and its request's bytes count as work | Shorter waits at each hop. A list of 65,536 groups had cost nothing |
| It has 256 messages on their way to the rank, and not 1,000. Peers' and clients' messages each have their own allowance in a turn | Peers' traffic could leave clients one arrival a turn |
| The shares of sessions, peers and migrations carry over from turn to turn | Otherwise a short turn would always go to the peers, who win a tie |
| A confined rename fetches its rows in one trip, and not three | It helps every confined mount |
| The rank's thread and the one for peers and the store run at nice -5, where that is allowed | Everything passes through those two, and they had waited among a dozen that only feed them |
| Handshakes have threads of their own | See [132](132-twelve-thousand-cold-clients.md). It came after the runs below |

One run of 120 s each, with seed 1 and no huge pages, on 8 cores that the attacker shares:

| | Bystanders' calls | Median | p99 | Longest | Over 250 ms |
|---|---|---|---|---|---|
| Before | 448,044 | 1.4 ms | 68 ms | 309 ms | 10 |
| The first three changes | 612,096 | 1.2 ms | 40 ms | 262 ms | 10 |
| The first five | 355,968 | 2.1 ms | 50 ms | 210 ms | 0 |

The last step shortened the tail and lengthened the median. The likely reason is that a rank with more of the processor leaves less to the bystanders' own thread, which is in the attacker's process. I did not take its two changes apart.

**The hour,** with seed 2, those five changes and the longer turn of that time, on the same 8 cores:

| | [Entry 112](112-checking-steps-1-to-3.md) | Now | Allowed |
|---|---|---|---|
| The largest server grew by, MiB | 2,541 | 1,677 | 2,048 |
| Bystanders' calls over 250 ms | 2,047 of 11.8 million | **210 of 7.5 million,** the longest 444 ms | 0 |

There was no takeover, and nothing outside the attacker's path was read or changed, in 248 million messages. **The hour still fails, for the waits.** The servers' threads waited for a core three times as long as they ran,
so the next run should give the attacker a machine of its own.
