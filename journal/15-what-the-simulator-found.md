# What the simulator found

Every part had passed its own tests, and nearly every bug lay between two parts. Each fix has a script in
`crates/sim/tests/sim/regressions.rs` that was seen to fail without it, except where noted.

## Wrong answers and lost data
| Bug | Cause | Fix |
|---|---|---|
| A deleted file kept one link for ever | Two transactions prepared to remove the same link. The count stopped at zero, so undoing the loser added one | Counts wrap, and are clamped only when shown (4e704d7) |
| A write that never happened left its mtime | Participants adjust at prepare, and times cannot be undone | Times wait for the commit when the inode is locked anyway (dbc8c53) |
| A link reported counts from before a change that it followed | The outcome was worked out before the votes | Read them again at commit (dabeecf) |
| A link revived a deleted file | It counted on another link that was only prepared. Found by reading the code, then scripted | Wait if every link is a prepared one (7d2e545) |
| The same, for a local file | A coordinator counts only at commit, so the last name could go while it waited for votes | It locks the count (821c2ee) |
| A link had to be both before and after an unlink | The last name went while the link was prepared, and the link's directory did not count it yet | The last name waits for the outcome (33eaa14) |
| A fresh handle was stale | The client preferred its note of an earlier move, to a rank that had since dropped its stub | On `Stale`, forget the note and go by the handle (0feb631) |
| An open file became stale, in three ways | The purge of an old stub deleted a newer one. The middle stub of a chain went, since its rank had no session with the holder. An heir purged a drained rank's file before the holder had a session there | Stubs are stamped, and wait for those that lead to them. A client joins the heir before it leaves, and an heir starts no census during a drain (fbd677e) |
| An open directory became stale | It had migrated, and its new rank purged it without asking the old one's clients | Its stubs expire first, like a file's (68a746c) |
| An evicted client could not tell what it had lost | Its rank retired, tombstones and all | They go to the heir, and the client asks there (17cf704) |

The open files are the price of "no open reaches the rank" (journal/01): a census is only as good as the set of sessions
that it asks. The client assumed that any rank would do, and the rank that a holder had a session where the file was.

## Stalls
| Bug | Cause | Fix |
|---|---|---|
| A client that had closed blocked its directories for 45 s | Its goodbye died with the holder, or was never sent because the holder was down | Say it again until it is answered (9fa5782, a824f7e) |
| A rename aborted for ever on a slow store | Cold blocks used up the participant's 100 ms, and were evicted before the next attempt | Reading blocks does not count (49ee93d) |
| A migration never ended | A try that misses early does not touch the blocks that the last one read later, so each evicted the other's | After 32 misses a task stops the cache's clock (28ce0af; the test is the database's) |
| Another never ended | A page of names stopped at a cold block, and the name that it resumed from lay just before that block | Such a page waits for the block (9a146ae) |
| A directory could never be changed again | It was half copied to a rank that then retired | Start the migration afresh (ce06997) |
| The same, and the rank never retired | The rank had closed, and a file lock kept it from going | It lets the migration in, and drains again (3271fa2) |
| An import never ended | A drain moved the tree before it had its name | A drain waits for imports first (699e04b) |
| A healthy server was replaced at start-up | A new leader took its first beacon, sent before any answer, as proof that it was deaf | Deafness must last 500 ms (f2b77da; the test is the monitor's) |
| A client that evicted itself did so for ever | It never heard the answer, and asked again | Refused (34e772a) |

The two migrations that never ended need a cache of a few blocks. Their seeds passed on the same commit with the fix
added. Several of these bugs came up once in 100,000 seeds, so there are probably rarer ones.

Four of the tests came later, and one of those proves less than the rest. No script brought the mutual eviction back: 480
migrations with small caches all ended without the fix. Its test shows only that a reader who insists keeps a block that it
otherwise loses.

## Running the same seeds again
Seeds 0 to 99,999 had passed at `68a746c`. A few commits later, at `5a28a77`, three failed. Both bugs were as old as the rank; the commits
between had only shifted the timing. So a clean run is a sample, and is worth repeating after every change.

| Bug | Cause | Fix |
|---|---|---|
| A replay changed a directory's ctime, and the old mode could have been read meanwhile | An early change to a directory needs its parent's write grant too, but nothing checked that *that* grant was durable | It is checked |
| Two migrations never ended | Each waited for the other rank to sweep old entries, and so held up its own rank's sweep | It gives way, and a later pass tries again |

## Where the simulator was wrong
- The reference did not renew a directory's mtime when its names changed.
- It did not know that migration, like a rename, lets an unopened file's old handle expire. The new rule asks for an
  observed move from that very rank, which is stricter than the old one and is what exposed the client's stale notes.
- `Stale` from a link or a rename was blamed on the open file, when the other inode was the stale one.
- A rotten manifest excused only the servers that existed when it rotted.
- Adding a rank could leave more ranks than servers.
- One script checked a rename that it had not waited for, and never reached two of the six phases. Another looked for
  the report of damage at the server, and it is the monitor that has it.
