# A hostile client, and what it found

**Problem.** The simulator's clients were the shipped one, which sends only what makes sense. The `rank` fuzzer sends bytes at random, and seldom gets a request past its first check. So nothing
had tried what the tests from outside did by hand: a valid credential, and messages that are well formed and malicious.

**The client** (`crates/hostile`, `dee0a90`) is a state machine, so the simulator and `rankfs chaos hostile` run the same one. It makes up requests from what it has learnt and from inode numbers outside its path, and
changes a few bytes of some, which reaches fields that it knows nothing of. It draws a new *mood* every two seconds: a few kinds of message and of misbehaviour, so that those pile up.

I first meant to add it to the ordinary seeds. But the reference file system must know every change, and cannot predict these. So it has seeds of its own. They check every answer, compare everything outside before and after, audit the rows,
and hold each rank's account of the credential to a bound after every step. That last is the rank's own arithmetic, so the run against real servers measures resident memory instead.

**Can it fail?** With tokens unchecked, the first seed fails. With no limit on requests, seed 30 did. With receipts unchecked, 1,000 seeds passed, since a takeover must follow within two seconds of a directory's leaving the path. Seeds now aim a kill
at that moment, and seed 3 then failed. That was luck: a few commits later a search of the first 2,000 seeds, which I had added as a test, did not pass, and the first 25 s of seeds showed nothing. So chance cannot be relied on
for this, that search was taken out again, and a test against real servers makes the case happen by script.

**What it found.**
- *Seconds of waiting for a stranger's rename.* With one seed, a bystander's rename between ranks took 3 to 6 s at the same point of two runs, while its other calls were quick. Tenants had equal shares of the sessions' lane, but a task that
  was woken by a lock went to the head of the peers' lane, and the work that it caused at a peer queued there in order of arrival. Both now use the tenant's own share, and that seed's longest wait fell to under 1 s, on the same loaded machine. I changed both at once, so I
  do not know which mattered more.
- *Spending between two measurements.* Results and capabilities were only measured twice a second, and three seeds in 5,000 took a credential past three times its limit in between, by forged replays or by look-ups. They are now counted as they come too.
  Counting results as they came then overstated them, since acknowledged ones stayed in the count, and two seeds in 6,000 failed by that or by sessions that a successor had inherited and not yet charged. Both are now counted exactly.
- *A way out of the path,* which was there before this work. Three seeds in 6,000 changed a directory after it had been moved out. The check of the path drops the rows that it read, so that the change can still be answered early. But a transaction
  between ranks commits some time after its check, and nothing held the directories above meanwhile. A transaction now keeps those reads, and so holds shared locks on them until it ends.
- *Reserved block ids* were charged one by one: see [entry 87](87-charging-at-the-door.md).

The attacker was too weak at first. One thread could not make up messages as fast as a rank read them, and in four minutes no request was ever deferred. It now has four threads, and one mood in twelve hoards.

After those fixes (`de02979`), seeds 0 to 5,999 passed.

**Against real servers,** with two ranks and a local store, on a machine with a load average of 100 to 190 on 32 cores:

| Run | Messages | Deferred | Growth of the largest server | Takeovers | Breaches | Bystanders' calls over 250 ms | Longest |
|---|---|---|---|---|---|---|---|
| No attacker, first 60 s | 0 | 0 | | 0 | | 8 of 151,296 | 0.33 s |
| 240 s, before the shares at peers | 3.9 million | 0 | 989 MiB | 0 | 0 | 1,280 of 131,976 | 5.9 s |
| 150 s, after, with hoarding | 3.8 million | 6,836 | 1,080 MiB | 0 | 0 | 1,691 of 169,368 | 1.7 s |

So **the bound of 250 ms was not met there, and those runs cannot say whether it holds.** In a like run the servers' threads waited three to five times as long for a core as they ran, the longest turn used 30 ms of processor time, and
no more than 56 fetches were seen open at once. That points at the machine, and does not clear the code. The command now prints how starved the servers were.
