# I9. Some tests had become weaker

State: partly mended

**How it showed.** [Journal 36](36-tests-that-were-changed.md) judged several changes weaker and left them so. Two later commits changed tests with no row there.

**Mend.**
- **The simulator's check of the data pool** saw no stray object but a block or a living rank's pack. It again refuses any, a retired rank's included. 1,700 new seeds pass.
- **Chaos let a reader's last record be cut short,** which a disk never does. That excuse is gone, and a new job, `follow`, follows the shared log with three readers on each client.
- **The limits on dialing** stay as they are. The old tests demanded redials that had swamped a holder, and a rule that kept a client on an old map, so they were wrong. No promise names those numbers.
- **`91bc551`** only moved a test's set-up into a function. **`3ce9fe4`** deleted a seed that no longer staged what it was named for. The cause was [I3](bug-I3-an-eviction-in-the-last-step.md).
- **The differential test** has `.` and `..` in its paths, and excuses no rename by an old tree and no set-gid bit, where the kernel checks permissions. Where Linux's protections in sticky directories are on, even seeds draw the sticky bit, and odd ones use the mount without `default_permissions`. The excuses for a removed directory and for `O_CREAT` now ask for their reasons, though a link that is followed need not lie in a sticky directory. This changes what each seed draws. It found old parents ([C15](bug-C15-rename-sees-an-old-ancestor.md)), and since their mend seeds 1 and 3 have passed 12,000 steps each.
- **The differential test no longer makes an `fstat` before every `fchmod`, `fchown` and `futimens`.** It makes the call as drawn. Only if that gives EPERM, and another mount has changed the file's owner or group since the descriptor was opened or last given to `fstat`, does it `fstat` and repeat the call, which must then agree. It counts those: 3 in 8,000 steps of seed 1.
- **A step that opens an open file again** took its path as it was, and so could send `..` to the mount without `default_permissions`, which all other steps avoid. Seed 23 stopped there, at a difference that [Compatibility](../docs/compatibility.md) lists: the kernel asks such a mount nothing about `..`. That step now draws another path. Seed 23 passes 4,300 steps, and the 1,400 of seed 1 that CI runs give the same tally as before.
- **A dead sharer's neighbours.** What the old script demanded is back, as `without_a_witness_a_dead_sharers_neighbour_goes_on_making_its_own_names`. It is expected to fail, for the reason in [G28](bug-G28-a-holder-dies-with-its-witness.md).

**What is left.** That refusal is [C33](bug-C33-new-owner-cannot-fchmod.md), and is tolerated for as long as that is open. Without `default_permissions`, an `fstat` still comes before the making of a set-gid program in an open directory.

**Test.** `a_log_has_each_record_once_whole_and_in_order`. With the cause of [B6](bug-B6-a-growing-log-reads-as-zeros.md) put back, as the breach `CachedReads`, 15 s of chaos found 8 reads with zeros and 30 with broken records: `zeros_at_the_end_of_a_growing_log_are_noticed`.

**Review.** Of the data pool's check and of the logs: both are stricter than before, by reading. The first now covers every object that is not a living rank's pack, and 600 new seeds of contents pass. A seed in which a pack lands after its rank has retired, as [137](137-packs.md) admits it can, would rightly fail.
The second only takes an excuse away. A follower is not judged while its client may have been evicted, which weakens nothing, since the job is new. It found no wrong byte in the runs of [156](156-an-outside-check-after-the-second-mends.md), and did find [B60](bug-B60-a-full-store-fails-reads-with-eio.md).

**Review.** Somebody else read the changes to the differential test. Each excuse is narrower than before. But where those protections are on, no mount had `nodefault_permissions` any more, so seeds now take turns. That branch has not been run, since this machine has them off. Seeds 4101 and 4102 passed 8,000 steps each.

**Review.** Of the `fstat` before `fchmod`, by reading: it is stricter. The old test made it always. The new one makes it only after EPERM on a descriptor whose owner another mount has changed, and only once, and a call that wrongly succeeds is no longer hidden.

**Review.** Of the reopening that draws another path, by reading: it is as strict about all that the test meant to compare. No comparison or excuse changed. No name has a dot, so it only passes over paths with `.` or `..` on the mount without `default_permissions`, to which no other step sends them.
It does give up that accidental coverage, and changes what a seed draws from such a step on. So seed 23's passing shows nothing about the difference that it met, which stays documented.

**Review.** Another model read the tests that changed with level 3, and found two judges weaker. Both still are.
- **The differential test** excuses ESTALE for `..` in a directory that was moved and removed ([C3202](bug-C3202-dot-dot-of-a-moved-and-removed-directory.md)), whichever mount removed it. It should ask that another did.
- **The simulator's reference** accepts the mark that a file may be running on any file that is not executable ([C3023](bug-C3023-a-chmod-hides-a-programs-use.md)), since it does not know who runs a program. It should accept that only on a file that has been executable.

It also found that no test shows that a panic ends a mount, and that the simulator's `newest_too_soon` uses a stand-in value.
