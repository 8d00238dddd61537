# A name is not shown before its link is counted

**Problem.** [42](42-counts-across-ranks.md) left a wrong answer. The coordinator showed a new name as soon as its commit was durable,
and the file's rank counted the link when it heard. In between, `stat new_name` said 1 link while two names existed. An unlink
was the same in reverse. A cut link between the two ranks made that last for as long as the cut.

**What is possible.** If the two cannot talk, one of them must keep its readers waiting. Journal 42 asked only whether the readers
of the count could, and they cannot: every rank links the reference file. But those of the name can.

| Option | Who waits, and for which dead rank | |
|---|---|---|
| Readers of the count wait a moment for the outcome | Nobody for long | On paper. Still wrong after that moment, and each `stat` of a hot file would stop its links |
| The look-up's answer names the transaction, and the client passes that on | Nobody | On paper. It mends `stat new_name`, but not what another client sees |
| **The names stay locked until the file's rank has applied the commit** | Readers of those names and their listings, for the file's rank | Built: `txn/veil.rs` |

The change then happens, for names and link count alike, at the instant when the file's rank applies it. That is one instant because no
operation changes the links of two files. It adds no commit, and no message to a link or an unlink: the reply already waited for the same word.

**What it needed besides.**
- A rename that replaces a name can have the replaced file on a third rank. The other participants hear of the commit only after that
  one has applied it, even if they ask. That costs such a rename a round trip, and a commit too if the file has had three links.
- The locks are journaled with the decision, and a successor takes them again. That changed the store's format to version 3.
- So a successor may lock a name that its predecessor had freed, and on which it had since given an early reply. That session's replay, and so
  all its work, would wait for the file's rank. But nothing locked is answered early, so the replay itself proves that the lock can go.
- Only the names and their listings stay locked. Other names in the directory, paths through it and `stat` of it go on.

**What it costs.** If the file's rank dies between its vote and its word that it has applied the commit, a healthy coordinator keeps one name,
and `ls` of its directory, waiting for that rank's takeover. Before, it never waited for a participant: an undecided transaction just aborts.
It is the mirror of what a participant already does when a coordinator dies, and the job that made the call was waiting anyway.
`rankfs status` and `rankfs blocked` name the rank.

At `2870110`, with and without the locks, alternately. These are debug builds on the local store, on 8 hardware threads of a busy machine, so they
show only that the cost is lost in the noise. `silent` did not meet the wait above, which would have lasted a second.

| | Without | With |
|---|---|---|
| `mdtest --only cross-rank`, links a second | 12,551, 12,250, 14,156 | 17,199, 14,787, 13,451 |
| The same, unlinks | 14,435, 14,565, 14,983 | 16,218, 17,696, 12,029 |
| `pipeline`, operations a second | 161,058, 112,835, 130,796 | 128,174, 136,511, 153,710 |
| `silent`, the worst wait on other ranks in six takeovers, s | 0.066, 0.047 | 0.085, 0.072 |

Release builds on RADOS and a quiet machine agree. [`d78ad39` and `3b55c22` in turn](330-benchmark-runs-up-to-5a48fb40.md#through-the-libraries), with other changes between them too, made 1,105 to 1,159 and 1,050 to 1,343
cross-rank links a second, and 962 to 1,071 and 1,014 to 1,150 unlinks.

**The judge** now ends a change's excuse at the first reply that showed one of its names, if that comes before its own. The old rank fails
2 of the first 3,000 seeds under it. The scripts in `sim/counts.rs` fail with each of four parts taken out: the locks, the successor's
locks, the silence towards a participant that asks, and the replay's proof.

**What is left.** Until a cross-rank change is answered, a *directory's* counts and times may be ahead of the other ranks or behind them, and so
may a renamed file's ctime. A rename changes those of two directories, so whichever went second would have to keep `stat` waiting for
a dead rank. Locking the old name for their sake would block the source's listing in every cross-rank rename, and still not close that.

**The third commit** of journal 42 remains. Now that the names wait for the file's rank, that rank could make the decision: the coordinator
would journal its part as prepared, and the count's record would be the commit point. That is two commits, and no link would ever be
prepared on the file's rank. But a request's result would then be decided away from its session, which touches eviction and retries. Not built.
