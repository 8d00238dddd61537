# G1100. Nodes that rewrite one file cost the square of their number

State: mended

**Found by.** A model that tested sustained load, on real processes: `load/nodes-that-rewrite-one-file-collapse.py`.

**How it showed.** 1,400 nodes each ran `echo done > status`. After 60 s and 1,120,000 changes, 456 were done.

**Cause.** A truncation and a commit named the file's version at every try. So one won in each round, and all the others tried again.

**Mend.** A change that has lost once names no version, and [is confirmed](350-a-change-expires.md). Such changes go through in the order of their arrival.

**Cost.** See that entry. These figures are from a busy machine, with a commit of 15 ms, and the new build was lightly optimised.

| | Longest wait, s | Changes sent |
|---|---|---|
| 300 nodes, the release | 19.1, 19.2, 19.5 | 77,164, 78,908, 79,134 |
| 300 nodes, now | 0.3, 0.3, 0.3 | 1,489, 1,490, 1,492 |
| 1,400 nodes, now | 1.6 | 6,997 |

**Test.** The case `nodes_that_rewrite_one_file_send_a_few_changes_each`, and `confirmed_changes_get_past_busy_writers_at_their_own_rank_and_at_another`.
