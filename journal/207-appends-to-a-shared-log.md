# 207. Appends to a shared log

**The problem.** A job array with one log took seven times as long as on a local disk. The hope was that a node's jobs could share commits.

**Through a mount they cannot.** The kernel holds the file's lock exclusively for each append (`fuse_dio_wr_exclusive_lock`), so the mount sees a node's second append only after it has answered the first. Sharing a commit would mean answering before it. That is what [A45](bug-A45-killed-jobs-appends-land-late.md) was: an acknowledged line could land after its rerun's synced ones. Threads of the C library have no such lock, and their appends share commits already.

**What could go.** 2,000 appends from four nodes made 4,568 requests. Another node's append revokes the file's attributes, so each first asked for them again: the mount, to see whether the kernel's end was true, and the client, for a version that it then did not name. The mount now looks at the call itself when they are not cached, as it did anyway once they differed. The client skips the query while it knows the log to be shared.
A truncation that it has not seen makes the rank refuse the append, which is then sent again, or withdrawn if its caller has gone.

**Result.** The same 2,000 appends make 2,098 requests. Their time was not measured on a quiet machine. An append that meets another node's undurable one still waits for the journal, so a shared log goes at the journal's pace: 150 and 220 a second on an overloaded RADOS, and 1,150 and 1,260 with the store in memory.
