# Importing while the rank serves

**Problem.** 1.8 billion entries at the 30,000 creates a second that a rank then did would take an hour with all 16
ranks at it, and an import that stops half way must leave nothing behind: neither a partial tree nor unreachable rows.

**Options** (compared on paper; only the third was built).
1. *Offline: the importer becomes the holder.* It needs an epoch from the rank map, so either the monitors are stopped
   or they learn to lend a rank to a server that has no clients. The rank is down for minutes, and so is the parent's.
2. *Rows through the holder.* No new rights in the store, but 340 million rows pass through the one thread that serves.
3. **The importer writes a layer, and the holder takes it in.** The holder gives it inode numbers (a journaled note) and
   a layer's name. The importer needs no epoch of its own, since nothing that it writes means anything until a manifest
   names it, and only the holder can write that.

**Two commit points were one too many.** The rows become durable by a swap of the manifest, and the tree's name by a
journal record, perhaps on another rank. A crash between the two would leave 112 million unreachable inodes. So the layer
carries one more row, an `Arrival`, among the rows in which a rank looks for its chores. The swap is the only commit
point, and whichever holder sees the row gives the tree its name, by an ordinary transaction. By then it cannot fail: if
the name has been taken the tree gets another, and if the parent has gone it goes in the root. The command says so.

**What is left of a failed import** is objects that no manifest names, which the database already deletes: 30 s after
a takeover, or when the importer has been silent for 60 s.

**The price.** A takeover of that rank during an import loses the import, which must be run again. The importer needs
the servers' key to the metadata pool. And rows are made in two places, so a test runs `check` on every kind of source.

**Bounded memory.** A generated archive is a function from a number to a file, so its rows come out sorted with nothing
stored. A tree or a listing goes through three external sorts (by path, by source inode for hard links, and by key), of
128 MiB each. Paths must be sorted a name at a time: as plain bytes, `a.b` comes between `a` and `a/b`.

The figures are in `docs/scale.md`.
