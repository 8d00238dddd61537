# 700. A command takes a name only if the rank finds it at its path

`fs rm -r` and imports walk a tree for minutes by handles, and a handle follows its directory wherever a user moves that (A3300, A3302). A purge already had its rank compare a digest of the path.

| Option | Verdict |
|---|---|
| Look each name up again when its turn comes | It was the tester's advice. It leaves a page of 1,024 names unguarded, and all the time for which a command is paused. Kept only to skip what has gone, and for level 2 |
| Send `fs rm` through the purge's batches | Those are for administrators, and ask every client. `rm` must take open files too |
| A new proviso of a request | The client's window sets the proviso anew at each sending, for locks |
| Check only that the directory is still below the top | It needs no path from the root, but goes on if the top itself is moved |
| **`Expected::InPlace`: the inode, and a digest of the directory's path** | Chosen. Unlink, rmdir and rename have an `Expected` already, and the rank's check is the purge's |

Such a change is never answered early, since its replay could find the directory moved. The command has 256 under way, which hides that.

An import's replacement needed no new message. It had been sending 0 for the purge's digests of the path and the state, so it now fills them in, and a rank skips a 0.

**What counts as the state?** The first plan was the ctime, as for a purge. But the replacement of one name moves the ctime that a file's other names have seen, so of a thousand links one would pass in each batch. The digest is of what users can set.

A rank climbs 4,096 directories at most for one request. Below 2,048 levels a command therefore sends no path, and such a tree is removed as before.
