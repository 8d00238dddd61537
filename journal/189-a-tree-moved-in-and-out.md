# A tree moved in and out by everyday tools

**Question.** Does a site that moves in with stock tools, or out again, lose anything or open anything? This was tried by someone who wrote none of the access lists, holes or inode numbers.

## Method
`cases/names/round_trips.py` makes a tree on ext4 with:

- access lists, one with 400 users and one with an empty mask, default lists, and files that are older than their directory's default list;
- extended attributes that are empty, binary or 2,000 bytes long, also on files that their owner cannot write;
- holes at the start, in the middle, at the end and throughout, and files of 0 bytes to 5 MiB;
- hard links between directories, also to a symbolic link and a pipe, a socket, and links that dangle, loop or have 4,000 bytes;
- set-id and sticky bits, names with a newline, bytes that are not UTF-8 or 255 bytes, and times from 1901 to 2445, to the nanosecond;
- for root, also devices, capabilities, `trusted.*` attributes and the highest uid.

Each of `cp -a`, `mv`, `tar --acls --xattrs -S`, `rsync -aHAXS` and `shutil.copytree` takes it in, copies it within rankfs, and takes it out. The target is always a set-gid directory whose default list would let a stranger in.
What one mount wrote is read through another. The same commands then run between mounts of ext4.

The results must agree in kind, mode, owner, group, device, link count, which names share an inode, mtime, each attribute and list, link targets, contents, and which MiB are holes. So must each tool's exit status and number of complaints.
Times of access and of change are not compared.

## Result
| Who | Copies compared | Differences from ext4 |
|---|---|---|
| Root | 15 | None |
| An ordinary user | 15 | None |

That was on Linux 7.3 and the local store, with default options. RADOS was not tried. The two cases are run by hand, since they need ext4 under the temporary folder.

A tool can still lose by itself what it loses on ext4. An ordinary user's `tar` leaves the present time on a read-only file with attributes or a list, and its `mv` cannot remove a read-only directory of the source.

**Wrong guesses.** The first runs showed set-gid bits that only rankfs's directories had gained, after `mv`. The control was at fault: within one mount `mv` renames, and inherits nothing.
