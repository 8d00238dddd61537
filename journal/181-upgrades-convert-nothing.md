# An upgrade converts nothing

**Problem.** No store survived an upgrade. Between `97cd377` and `44879182` the store's format went from 9 to 11 and the rank map's from 1 to 4, and each build read only its own. A site's only way over was to copy every file.
At the same time several formats were about to grow, for access lists and holes among others.

## How a new build gets at old bytes
Only the last was built.
1. *A command, `rankfs upgrade`, that rewrites the store.* Rows could then change freely. But it takes time for each stored file, it must rewrite every snapshot's and every backup's tables, and it needs a protocol of its own for being killed.
2. *A decoder for each version, chosen by the envelope.* A row outlives its envelope, since a compaction copies it without decoding it. So each row would need a version.
3. **Formats only grow:** by a new kind of row, or a new last variant. One decoder reads 11 and 12, and a journal may mix them. An upgrade is then an ordinary start, and a killed one is an ordinary crash.

It was enough for the first change that wanted a new field. A `bool` in an inode's core became an enum whose first two variants have the same bytes.
The rank map and a backup's index did get a field. Each is one object with a version of its own, so the old layout keeps a small type.

## How an old build is kept out
An old server would take a frame of version 12 for damage, and the monitors would mark the rank as damaged.
1. *Change the pools' label.* Every old process would stop at once. But its message advises putting the old words back by hand.
2. **Raise the rank map's format with the store's.** No server has a rank before a monitor has stored a map, so the map is always the first to change, whenever the upgrade is killed.

With `44879182` started for 25 s on an upgraded local store, and its `journal verify` and `journal abandon-tail` run too, every file of the store kept its hash. `status` named the map's format. Its `up` waits without a word, so this build's says after 10 s what is wrong.
On Ceph 16.2 the same steps left a store that passed `check`. On both, the old build restored its own backup out of a folder that the new one had added to, and the result was upgraded again.

## How a change of layout is caught
1. **A fixture:** a site made by the release, with every process killed while a move between ranks was in doubt. It takes 450 kB. It has only the variants that its script can provoke.
2. *Golden bytes, written by hand for each variant.* There are about 250 structs and variants, many of them private, and a forgotten one fails nothing.
3. *`serde-reflection`.* By its source, it must be handed each nested enum by name, and it keys types by their short names, of which `Place` and `Catalog` are each used twice. It was not tried.
4. **A deserializer of 250 lines that makes values up and notes what it is asked for.** It runs in 0.1 s, and writes a line for each struct and variant.

Both the first and the last are kept. The last failed for the first time within a quarter of an hour, on that `bool`. It cannot see encodings that are written by hand (blocks, tables, filters), which only the fixture covers, or a change in what a field means.

The fixture's issued credentials end after 100 years, the most that `--days` takes. The others have no end, and a session's silence is counted only while its rank runs.
The case that kills twelve starts takes a minute where the others take 9 s. A killed holder had named a witness, so the old mount owes replays, and its intent on the root holds new mounts for 45 s. `44879182` does the same.

## Stores from before the release
Reading 9 and 10 would need the old types of two more rank maps, and of the rows. They were never released, so the way over is `rankfs import` from an old mount. It was tried from both, with 1,778 names, a large file, a sparse one, an extended attribute and links across ranks,
and `rsync -aHAXcn` found no difference. A first try imported each top directory by itself, and that made two files of one that was linked into both. So the guide imports the root.

## Which build a process is
The commit's name is compiled into the last crate only, and passed to the daemons' machines. In `proto` it would rebuild everything after each commit. A mount only logs its own: scripts parse a client's label from both ends, so there was no room for it there.

## Review
A non-author made four more sites with `44879182`, two on each store: sparse, punched, linked, imported, sealed, drained, snapshotted and locked, two of them restored, and all killed just after a change.
This build read the same tree and snapshot. Files read by `SEEK_DATA` matched a local twin, also after 80 more random changes. A second import filled the empty files, and refused the one that had been written since. `check` found nothing.
