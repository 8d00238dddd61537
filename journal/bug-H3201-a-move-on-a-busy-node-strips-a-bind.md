# H3201. A move on a busy node strips a container's read-only bind

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** With [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md)'s load and move, two look-ups of the old name by anybody detached a read-only bind inside the directory. The container's write then destroyed its input, in 40 rounds of 40.

**Cause.** The mount's table gave up the old name before the kernel had tried its locks. After a failure the kernel still had the entry there, and the table had nothing. So the next look-up searched for no mounts, and its ENOENT dropped the entry.

**Mend.** Until a move is confirmed, the table keeps every place where the kernel may have the directory (`former_places` in `kernel-cache/src/nodes/directories.rs`). Look-ups of old names, searches for mounts, parking and `..` go by all of them. Only a look-up that revalidates the new name confirms a move ([690](690-following-a-move-on-a-busy-node.md)).

**Test.** `a_bind_survives_looks_at_its_old_path_on_a_busy_node` fails on `425f5d2b`.

**Cost.** A move that a program's own look-up has made is now confirmed by two walks of the helper's. Not measured.
