# Witnesses: a stream is a connection, and the journal says who has it

**Problem.** An early reply is given before its record is durable, so after a crash only the client knows of it. If that client died with the holder, as a rack's
nodes and servers do, whatever it *may* have written stayed locked until its eviction: 45.5 s for anybody who listed or polled that directory.

**Could the lock go without a third party?** No. The job may have told another node that its file is there, and reads must then see it or wait. So either somebody who
survives has the change before the job is answered, or readers wait until the client has been silent for long enough to be evicted. [127](127-what-a-witness-costs.md) has
the ways of making that cheap that we tried or weighed.

## The plan, and what it became
The plan had two witnesses with journaled incarnations, tails that a new witness had to be sent whole, witnesses that report gaps, tails by epoch, and no early replies
without a witness. Writing the model showed that most of that follows from two smaller rules.

| The plan | Now | Why that is enough |
|---|---|---|
| Incarnations in the journal and in each acknowledgement; a witness reports a restart or a gap | A **stream** is one connection, with an id that is never used again. The journal names streams | A connection delivers in order or breaks, so there are no gaps and nothing is sent twice. A restarted witness knows no id, and says so |
| "The tail of the last epoch whose adoption is durable", and "an abandoned tail is never applied later" | The last **cover** record in the sealed journal, and the verdict is itself a cover | There is nothing else that a successor could ask for |
| Every set in flight must have the whole tail | A reply waits only for the covers *before* its record | A journal that holds a later cover holds the record too |
| No early replies without a witness | The cover `Clients` says that there is none, and a successor then abandons the tail | One server alone is as quick as before, and a dead witness slows a rank for a second at most |
| The verdict names the next witnesses | It names the cover `Nothing`, under which there are no early replies. A handover journals the same | A takeover need not wait for a handshake, and a crash just after one locks nothing. After a handover nothing is locked even with no witness |
| A session sees its own change only after the reply; replies go in journal order; no revoke overtakes a lease | An early reply waits in its connection's line, which the holder's lease had already | To the client that is a slow network. Nothing else in the rank knows of witnesses |
| The monitors choose | They only offer candidates, computed from what they already record | The journal is the authority, so they need not be right, or up |

Two more choices:
- **The successor's rank does not exist until the verdict is durable.** The alternative was to hold back each kind of message, and decisions to commit are sent
  without a lease. It costs one append, which the successor needs for its lease anyway.
- **Records are sent only when an early reply waits for them,** with all that is still undurable before them. A rank that only runs transactions sends its witness a ping
  five times a second, and nothing else.

**Bounds.** A holder sends nothing while more than 8 MiB are undurable, and early replies then wait for the store. A witness keeps 1,024 streams and 256 MiB, and
beyond that forgets the quietest, which is always safe. A successor waits a second for a witness that is silent.

## The model
`crates/models/src/witnesses`, with stateright: three holders, two sessions, two names, and changes that read what they do not write. A deposed holder streams and answers for
ever, so no rule rests on a lease. Seven scenes, of 3,000 to 1.3 million states, take about 20 s of processor time. **Each of 27 rules can be taken out, and a test
demands the counter-example.**

Its first version had 22 million states. Two observations cut that to 2.5 million. Whatever a deposed holder writes, it could have written just before the seal. And a
witness's restart matters only when it is asked.

**A larger scene found one fault, which the code had too.** The conflict rule kept an early change from writing what another's undurable *early* change had read. A replay is
answered safely, so its reads were not counted. But its session's locks go as soon as it has run, and it may have to run again. If the second holder is lost in the next few
milliseconds with its witness, another session's early change can be replayed ahead of it, and it gets another result than it was given. That takes 27 steps and two abandoned
tails, and the six first scenes never changed the cover of a change that reads what it does not write. A reader of the code found it in the same hour. The seventh scene is that case.

The model also shows why three rules that look like caution are needed:
- With two changes of witnesses in flight, the one *between* counts too. A successor may adopt a tail that holds both, store only the first, and die.
- A change that follows the eviction of an absent session cannot be early until that eviction is durable. The next holder would take the session back, and replay both.
- An adopted tail must not forgive replays that were owed since an earlier, abandoned one.

**Left out:** caches and revokes, directories' counts, intents that a new directory inherits, and time. A transaction is only its decision. The simulator has those.

## In the simulator and in chaos
`rankfs-sim run N --jobs witnesses` aims six kinds of fault at them, and `witnesses.rs` has a script for each rule. Other scripts run without a witness, so that they still reach the
replays and locks that they were written for. **The faults have to be aimed.** A killed holder's kernel still delivers what it had sent,
so only a power cut loses a record on its way to a witness. And a client that comes back at once replays what the successor had missed before anybody looks.

| Planted breach | A script | The first seed under `--jobs witnesses` | Chaos |
|---|---|---|---|
| `Unwitnessed`, `OneWitnessOfTwo` | Yes | 5, 94 | Yes |
| `RestartedWitnessAnswers`, `NothingOwed` | Yes | 7, 7 | Yes |
| `AdoptionForgives` | Yes | 7 | Not tried |
| `OldWitnessIgnored`, `WitnessNotFenced` | Yes | 61, 61 | Not tried |
| `HastyVerdict`, `WitnessForgetsOnceAsked` | Yes | 1,783, 2,223 | Not tried |
| `NewWitnessIgnored`, `OvertakenEarlyReply` | Yes | **None of 5,000** | Not tried |

**130,000 seeds passed,** at about `f23812f`: from 126,000,000, 30,000 with `--jobs witnesses` (a little earlier); from 126,100,000, 60,000 mixed; and from the next three hundred thousands, 25,000 with `--jobs witnesses`, 8,000 with
outages and 7,000 with contents. The model's four larger scenes, of 4 to 39 million states, hold too.

**Chaos inflicted 1,180 faults in 18 runs** of 120 s on RADOS, seeds 12600 to 12607 and 12620 to 12629, every third with two witnesses. They had the [long spins](127-what-a-witness-costs.md). 135 of the faults were
aimed at witnesses. 382 takeovers adopted records that only a witness had, and 182 found none. **Fourteen runs kept every promise, and four did not:**
- 12604, while the data pool was full: an unlock succeeded although its write had been lost, and the judge took a rightly failed `fsync` for a loss. The first also happens with no witness (12641). Both were mended afterwards, and
  that run was not repeated.
- 12600, 12605 and 12620: two or three of a bystander's calls took 255 to 650 ms, where 250 are allowed. That was not traced. With the short spins that were kept, five more runs with a witness (12650 to 12654, 342 faults)
  kept every promise. Of six with no witness (12660 to 12665) the last had two such calls, so they do not need a witness. It also broke `WritesKept`, before the unlock was mended, and was not examined.
