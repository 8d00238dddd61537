# What `rankfs chaos` found

All were at the edges that the simulator replaces: the kernel, librados, and the start of a process.

1. **`ESTALE` from a mount, with no fault at all.** 27 calls in the first 15 s run. When another client moves a
   directory, the kernel finds an inode that it already has under a second parent, and must move its entry. It only
   *tries* the rename lock, which `rename(2)` itself holds, so renaming such a directory failed, and so did a `stat`
   beside any other thread's rename. My first guess was a purged inode, but that cannot fail a rename, which names none.
   - *Invalidating the old entry* takes the old parent's lock, which that same rename may hold.
   - *A new generation* would make the kernel declare the old inode bad, under whoever is inside it.
   - **Chosen:** a node id for each parent under which the kernel finds the directory (`mount/src/directories.rs`).
     The price: a process inside a directory that *another* client moves to a new parent keeps working there, but its
     `getcwd` and `..` no longer catch up when someone looks up the new name.

   Reading that code showed a wrong answer too, which no run had yet hit. A second `ESTALE` to one thread within a second
   became `ENOENT`, though a directory may have been replaced rather than removed. A removed directory now has
   attributes, with no links. *The simulator has no kernel.*

2. **A node that started while Ceph was silent exited after 10 s, for good.** Seeds 104 and 108 killed servers during a
   pause of the store; in 108 that was every node, and service never came back. After a power cut, that is the usual
   order of things. A client's first use of the data pool would have failed the same way. Both now wait when Ceph is
   silent, and still fail at once on a wrong key or pool. *The simulator hands its machines a store that is already open.*

3. **A mount showed a write that had failed** (seed 216). With the data pool full, `close` returned `ENOSPC`, rightly.
   But the kernel had put the bytes in its page cache, the file's version had not changed, and so the next `open` was
   told to keep its pages: that mount read, for as long as nobody wrote the file, what no other ever would. Pages are now
   good for a version *and* a count of the client's lost writes and evictions. The evictions matter because a lost early
   write's version number is given out again. *The simulator has no page cache.*

4. **`link` failed with `ENOENT` on a file that had a name** (seed 330, and one other run).
   Both times, another thread of that mount had just removed the file's second name. A `stat` answered between the
   rank's unlink and the kernel's gave the kernel a count of 1, the kernel then took 1 away, and it refuses to link to a
   file with none. Holding the `stat` back until the unlink is answered would not do, since the two threads wake in any
   order. Instead the mount invalidates the inode's attributes just before that reply, so that the kernel shows them and
   does not keep them (`mount/src/unlinks.rs`). Aimed at the window, a test hit it on its second try. That held only
   for a thread that wakes within a second, until [entry 46](46-known-bugs-at-the-client.md). *No kernel again.*

Nothing was found in the ranks, the monitors or the journal, which the simulator does run.
