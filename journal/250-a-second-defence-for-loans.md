# 250. A second defence for loans

**Now.** This is deleted, since [only names are lent](334-lending-only-names.md).

**Problem.** [Loans](220-lending-directories-to-the-kernel.md) rested wholly on the mount's knowing every directory at which a walk can begin. [C500](bug-C500-a-walk-begins-with-no-request.md) showed that it cannot, and that one missed start is stale for good.

| Option | Outcome |
|---|---|
| Lend no directory above a start | Exact. But nearly every directory has a start below it, so it is the same as lending only names |
| Find hidden starts in `/proc` | A search is not atomic, and a stopped mount makes none |
| Review on a timer | Bounds the harm, and is still wrong meanwhile |
| Hold a revoke's answer until the names are recalled | Another node would wait for the helper, at about 2 ms a name |
| **Shut the gate before the answer, and give it a term** | Chosen |

A walk needs a directory's attributes before any name in it, so they are a *gate*. One notice shuts it, and that takes no lock. So the client's machine ends unfounded loans in each poll, and its shell sends the notices before the turn's messages leave.
Another node's change waits for one more system call here. If the mount is stopped or cut off, the gate shuts by itself: its term is 250 ms at most, and ends 100 ms before the first lease on which any loan rests.

The first rule stays, since it alone holds after a pause of the whole machine, or if a caller takes a loan in late while the mount is stopped. An old answer now needs both defences to fail at once.

**`lend_sealed` is deleted.** It let `access` tell root and the owner that they may write to a sealed file. To follow each `access` step by step would not make it right, since a descriptor can be opened again with no request, and no term helps with that.
Clearing the write bits would not stop root, and a group that the kernel cannot map, which does, would falsify `stat`.
