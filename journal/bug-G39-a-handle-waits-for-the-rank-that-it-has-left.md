# G39. A job waits for the dead rank that its directory has left

State: open for a change that has been sent, with a proof. Reads and other changes are mended

**How it showed.** A job had its directory and its log open, and computed while they moved from rank 1 to 2. Rank 1 died. Its next `mkdirat` and append waited until that rank was back. By path both worked.

**Found by.** A tester of the servers, on real processes.

**Cause.** A handle names the rank where its inode was, and only that rank's stub says where it went. Nobody tells a client of a move until it asks.

**Mend.** Once no dial has reached a rank for 4 s, the client asks the others for the inode of each read and unsent change that waits for it (`client/src/machine/searches.rs`). It opens one new session a second at most for that.

**Cost.** In a long outage with no standby, a waiting client comes to have a session with every rank.

**What cannot be mended.** A change that has gone out to the old holder. It may have been made there before the inode left, and only that rank's journal has the result. To send it elsewhere could make it twice.
Telling clients of moves would not end that, since the holder can die before it has told them. The wait is one takeover if there is a standby. The same goes for a commit of blocks that the old rank had reserved.

**An earlier try.** After 4 s without a holder, the client asked every other rank for the inode of each change that it had not sent, and took the change to the rank that had it.
In the simulator that freed a change which was made a second after a `kill -9`, and broke no other script. A change that was made at once, or a second after a power cut, still waited, since it had gone out on the old connection.
It was taken out again. It left reads and commits waiting too, and in any longer outage every waiting client would have opened a session with every rank, which the search for shadows takes care to avoid.

**Also tried,** on the branch `trial-idle-handles`. The client remembered the last eight inodes that it had changed, which covers working directories, and asked after each every 30 s while it was idle.
In the simulator that freed a create when the old rank died 35 s after the move, also if the client had used five other directories since. It did not after 10 s, or after nine others.
It was not kept. A node with many jobs has far more than eight, and even those would be up to 3,200 queries a second from 12,000 idle nodes, to spare a few jobs one takeover.

**Thought through, and not built.**
- To send a change again, to a rank which proves that it has had the inode since before the first sending, is unsafe. The old holder may only be paused, and the inode may move back before it reads the first.
- To tell clients as a directory leaves needs a list of who has it open. There is none, and read grants are cleared as the first directory of a tree goes. To tell all is a message to 12,000 nodes for each batch, which would push out their useful notes of moves.
- To have each client look up its open files after a migration misses working directories, which only the kernel knows of, and loads the rank that is being relieved.

**Test.** `handles::reads_and_unsent_changes_find_what_has_left_a_dead_rank`. And `handles::a_handle_does_without_the_dead_rank_that_its_directory_has_left` in the simulator, which is expected to fail.
