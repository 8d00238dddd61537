# 232. An intent for a subtree only for a sweep

**Problem.** A node wrote in `/jobs/0` to `/jobs/3`, and died with the holder and its witness. Another node's read in `/jobs/stranger` then waited 44 s. Three branches earned an intent for eight levels below their parent
([142](142-intents.md)), and any change beneath kept that alive. So nearly every node of a pipeline had one for the whole of `/jobs`, all the time.

**The limit.** An early reply in a directory needs a durable record that covers it. So either a session's first change in each directory waits for the store, or some record covers directories that it has not used yet.

| Option | |
|---|---|
| No intents for subtrees | Nothing unused is ever locked. But `rm -r`, `cp -al` and `chown -R` wait for the store in every directory, daily, to guard against three failures at once |
| Give the intent when a directory is listed | The first unlink follows within a fraction of an append, so it still waits |
| Only to a session that holds the top's listing | A few misses get a small directory leased whole, so the dead node would have had it |
| Only if the branches come in the listing's order | `cp` goes by inode number |
| Only for a **sweep** | **Kept** |

A session sweeps a directory if all that it has lately done there is to remove, to link from it, or to change modes and owners. It gets the subtree once it has swept a quarter of the branches, and at least three, or 256.
Only sweeping keeps that alive. A session that works in many directories gets an intent for each with its first change, and not its second.

**What it costs.** A task waits for the store once in each directory that another node made for it, where it did not wait at all. A sweep of a wide directory waits in a quarter of its branches.

**What is left.** A node that dies within 2 s of sweeping, together with the holder and a witness in another rack, locks the rest of that tree. A step that links inputs from a quarter of a directory's branches is such a sweep.

**What went wrong.** A script that earned its subtree by three creates was given three unlinks, and its planted breach then went unnoticed. I blamed a wait for inode numbers, and then a cold count of branches.
But with its tiny cache any row on the way up can be cold, and that branch is then not counted. The script now has a real cache, and asserts that it has the intent.

**Measured.** The stranger's read took 0.0 s. Changes that waited for the store for lack of an intent, through a mount, once each:

| | Changes | Before | After |
|---|---|---|---|
| `cp -al` of Python's library, with 95 directories | 1,881 | 11 | 24 |
| `rm -r` of it | 1,501 | 10 | 19 |
| `rm -r` of 200 directories of three files | 801 | 8 | 46 |

**Review.** By a non-author, with [230](230-racks.md). `cp -al`, `chmod -R` and `rm -r` came out right through five kills of holder and witness together. On another node's tree of 300 branches they waited for the store 81, 152 and 126 times,
against 7, 8 and 10 before, and `touch` of every file 302 times against 5. The changed scripts are as strict as they were.
