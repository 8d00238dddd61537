# H3211. A directory comes back to an older entry, which lacks its bind

State: mended

**Found by.** The new jobs of the comparison with a local disk, in their first run on the mends of [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md).

**How it showed.** A write by the whole path went to an input that was bound read-only.

**Cause.** The directory had been given a second node id under a new parent, and the bind was made there. When it moved back, the look-up gave the first id, for which the kernel still had an entry.

**Mend.** If a directory's latest id has mounts inside and the one under this parent has none, the older is retired, and the latest is moved here.

**Test.** `a_bind_follows_its_directory_back_to_where_the_kernel_has_an_older_entry` fails on `425f5d2b`.

**Cost.** A search for mounts when a directory is found under a parent that has an older id for it.
