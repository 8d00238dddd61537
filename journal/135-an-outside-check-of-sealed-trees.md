# An outside check of sealed trees

**Problem.** Sealing ([102](102-a-seal-is-one-record.md), [103](103-removing-a-sealed-tree.md), [108](108-what-the-kernel-may-keep-of-a-sealed-tree.md),
[109](109-letting-go-of-a-removed-tree.md)) had been tested only by its authors. A mistake there is worse than most, because the kernel keeps a wrong answer for good.

**Method.** I listed the promises, read the code for a legal but unusual size, order or timing, and tried each suspicion on a cluster of three ranks.
Nine were defects. The ranks' protocol held: all but two are in the client, the mount or the command.

| | What happened | Cause, and mend |
|---|---|---|
| 1 | `rankfs seal --remove v1`, run twice in a directory of a mount, **removed `/v1`, another tree.** A mistyped name sealed a directory in the root, which cannot be undone | A path that did not exist was "not in a mount", and so was taken from the root. Now a path is in a mount if any directory on its way is, and any other must start with `/` |
| 2 | A machine with a file open for writing was evicted, and the tree was sealed. It came back and wrote. The rank refused that, but **the tree showed the forged bytes on that machine for good** | A read laid the client's backlog over the file, whatever the opening. An opening by a sealed name now carries the file's sealed attributes, and reads that version alone |
| 3 | An evicted machine's open file showed **what was written under another name** after the tree had gone. 109 knew of this | The same mend: another version gives ESTALE. It also saves each read the request for the attributes |
| 4 | A removed tree vanished under a mount with `root=` at or inside it, and under whoever had run `rankfs seal .` | Only a look-up of the top held it. Such a mount now holds the directories above its root, and sealing through a mount holds the top |
| 5 | A removed tree never went, if a job had stood in it since before the seal | The mount dropped only the names of sealed nodes. The kernel kept what was looked up later in that older directory, which kept the top. The mount now adopts those directories, and notes the names in them, and those of pipes |
| 6 | A confined mount got EACCES for a sealed file that was linked from outside its path, such as a package cache, once it had seen about half a million other files (tried with a smaller memory) | The client forgets old tokens, and counts on a look-up to bring them back. For a sealed name the kernel makes none. The node now keeps the token |
| 7 | Of three jobs that sealed one tree at once, two were told that it had changed | Each new attempt voided the last. Every step can be repeated, so the same user's attempts are now one |
| 8 | The owner of a top could publish root's abandoned attempt, and so freeze other users' files. Found by reading, as I mended 7; it needs a client of one's own | A seal now names its sealer, who alone can go on with it |
| 9 | After a refused `mount --sealed`, the next seal anywhere took 45 s | The mount left its sessions open, and the census waited for their eviction |

I met 5 when the test of my mend of 4 hung, and 9 because one of my own trials was slow. Each has a test. Those of 2, 4 and 6 were seen to fail with the mend taken out,
that of 5 failed before it was mended, and 1, 3, 7 and 9 were seen on the old build by hand. The test of 8 was not run against the old code.

**Options for 6.** A rank could count a file as inside a credential's path if any of its marks has its top there. That needs no token, but it makes a read wait for the top's rank,
and a refusal could climb from 1,024 tops. Or the client could hold each such file, but every census would then carry them all.

**What held.** 3,000 levels (sealed in 6.9 s), 40,000 names in one directory, 3,000 names of one file in one tree, and one file in 1,024 trees, where the next is refused (now in plain words).
Each was removed and freed. Sealing straight after 1,200 scattered writes was never voided twice by compaction, in six tries. A tree's own mount is refused below a directory that shuts out
only one group. A confined, squashed user can seal and remove, and read on after a removal and a migration. I read the leases of whole directories and found nothing; [136](136-chaos-seals-trees.md) loads them.

**What is left.**
- A process that entered a directory before the seal, on another mount than the sealer's, holds nothing until a path there leads through the top. To close that, every directory that the
  kernel knows would have to be held and watched.
- A sealed page needs the rank of every file and subdirectory in it. So while one of those is down, a cold look-up of its neighbours waits too, which in an unsealed directory it would not. From reading.
- Any dead client holds up every seal until it is evicted, and on the sealer's machine the top is locked meanwhile.
- A seal's gaps for an old writer's own reads, in [the promises](../docs/promises.md#sealed-trees).
