# 565. Pages of attributes ahead of a scan

**Problem.** `du` of a tree of hard links, as conda makes, waited for about four requests in each directory. [Two tries](459-where-the-pipelines-time-goes.md#walks-of-a-tree-of-hard-links) had changed nothing.

**Cause.** Both had changed what happens when a file's *counts* are missed. But a directory's lease has nothing at all of a file that was made elsewhere, so it is the *look-up* that misses, and four of those earned the page.
The first page also began after the first name, which was then asked for by itself.

**Choice.** Once a scan has earned one page, the next 64 are fetched as their directories arrive, or at the first miss. A program that only lists, as `find` does, earns none.

| 5,769 names, from another node | Requests before | After the first form |
|---|---|---|
| `du` | 2,622 | 1,596 |
| `ls -lR` | 2,703 | 2,454 |
| `find` | 718 | 729 |

The first form fetched pages only on arrival. In the simulator it worked for 40 directories and then stopped. That client's cache had room for 1,000 entries, and the test's tree needed more. And a scan that had been fetched far ahead made no descent for a second, and so ended.
