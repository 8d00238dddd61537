# 557. What has changed between two snapshots

**The problem.** A site's own backup program walks the tree. `rsync -aHAX` would need a month for 1.8 billion files.

Only a row in a table that one snapshot lacks can differ. A compaction moves rows without changing them, so those rows are only candidates, and are looked up in both.

| Question | Answer, and why |
|---|---|
| A renamed directory: one line, or all below it? | All. `rsync --files-from` does not recurse, and a list of collapsed renames has to be applied in the right order. The same walk covers an imported tree and a removed sealed one, of which only the top's name changes |
| Is a new ctime a change? | No, or every renamed file would be copied again. The contents' version is compared instead, which also catches a write whose mtime was put back |
| How is a changed file's path found? | In the directory that its row names. If that has fewer of its names than it has links, all entries are read. A reverse index would cost every create a row |
| Escapes in the plain list? | None, since `rsync` reads none. A line break without `--print0` is an error, or a user's file name could add a path to root's list |
| A renamed file's other names? | They were not listed at first. A tester, which was a model, saw `rsync -H` split the link for good. They are now |

With 10,000 scattered changes among 10 million files it takes 2.7 s, which misses the aim of a twentieth of a first backup of files without contents. Those changes touch most blocks of the tables.
Decoding a name only for wanted inodes made no difference: 2.5 s of processor time before, and 2.6 after. With the changes side by side it takes 0.8 s.
