# The journal

One entry for each key decision: the problem, the options with their numbers, and what went wrong on the way.

- 01 [Every operation is written once, over rows](01-rows-and-one-transaction.md)
- 02 [The local store commits by renaming](02-a-local-store-without-locks.md)
- 03 [RADOS: the guard, a full pool, and a silent OSD](03-rados.md)
- 04 [The journal and its fence](04-journal-and-fence.md)
- 05 [Our own tables, not SlateDB's](05-own-tables-not-slatedb.md)
- 06 [The memtable and the caches](06-memtable-and-caches.md)
- 07 [Replaying gigabytes, and serving meanwhile](07-parallel-replay.md)
- 08 [Telling a dead server from a slow observer](08-telling-dead-from-slow.md)
- 09 [Two small models, checked exhaustively](09-models.md)
- 10 [A machine has no thread of its own](10-a-machine-has-no-thread.md)
- 11 [Cheap handshakes, and what real processes showed](11-handshakes-and-real-processes.md)
- 12 [The client keeps one cache table per rank, and distrusts answers that were overtaken](12-the-client-cache.md)
- 13 [Every reaction to silence is multiplied by 12,000 clients](13-when-the-client-loses-patience.md)
- 14 [The simulator, and how it knows that a run was right](14-the-simulator.md)
- 15 [What the simulator found](15-what-the-simulator-found.md)
- 16 [File contents: one buffer, one commit, and appends that move](16-file-contents.md)
- 17 [What FUSE allows, and what the mount does about the rest](17-what-fuse-allows.md)
- 18 [The kernel caches no names](18-kernel-caching.md)
- 20 [Measuring a stall so that it cannot flatter](20-measuring-a-stall.md)
- 21 [A load generator that checks every answer and still costs little](21-the-load-generator.md)
- 22 [What an absent client may block](22-grants-as-locks.md)
- 23 [Migration is many small transactions, not a copy and a freeze](23-migration-in-small-steps.md)
- 24 [Checking a history without knowing the server](24-checking-from-outside.md)
- 25 [What `rankfs chaos` found](25-what-chaos-found.md)
- 26 [What the planted breaches said about the faults](26-planted-breaches.md)
- 27 [Attacking a credential](27-attacking-a-credential.md)
- 28 [What an operator sees](28-what-an-operator-sees.md)
- 29 [Importing while the rank serves](29-importing-while-serving.md)
- 30 [A rank much larger than its cache](30-a-rank-larger-than-its-cache.md)
- 31 [The balancer under real load](31-the-balancer-under-real-load.md)
- 32 [The shape of grants: a directory, or a prefix of its names](32-the-shape-of-grants.md)
- 33 [Following the stall in the hard scenarios](33-following-the-stall.md)
- 36 [A review of the fault tests that were changed](36-tests-that-were-changed.md)
- 37 [Attributes inside the directory entry, or in rows by inode number](37-attributes-in-the-entry.md)
- 38 [Who runs the rank: any thread, or one](38-an-engine-for-a-busy-rank.md)
- 39 [A new directory has only its maker's names](39-a-new-directory-has-only-my-names.md)
- 40 [The second check from outside](40-the-second-check.md)
- 41 [The baseline](41-baseline.md)
- 42 [Counts show only what has committed](42-counts-across-ranks.md)
- 43 [Moving out of an overload](43-moving-out-of-an-overload.md)
- 46 [Five bugs at the client's edges, and one limit](46-known-bugs-at-the-client.md)
- 47 [In a mount, a wake-up costs more than a request](47-a-wake-up-costs-more-than-a-request.md)
- 50 [Overload may cost time, and nothing else](50-overload-must-not-feed-itself.md)
- 51 [A client is welcomed before its capabilities are in the table](51-a-storm-without-the-table.md)
- 55 [Torn, or rotten?](55-torn-or-rotten.md)
- 56 [Denser blocks, and what bounds a cold look-up](56-denser-blocks-and-cold-look-ups.md)
- 57 [The guide on separate machines, and ten million entries](57-the-guide-and-the-big-directory.md)
- 58 [Connections are packed onto threads by their load](58-packing-connections-by-load.md)
- 59 [Commit at once only if someone waits](59-commit-when-someone-waits.md)
- 60 [What deleting costs the others](60-what-deleting-costs.md)
- 61 [The last check from outside](61-the-last-check.md)
- 62 [The 15.6 s was TCP backing off](62-a-link-that-drops-packets.md)
- 63 [Waits of a second with no fault: narrowed, and not found](63-waits-with-no-fault.md)
- 64 [A name is not shown before its link is counted](64-names-wait-for-the-count.md)
- 65 [Three waits for a client, and which could be ended](65-what-still-waits-for-a-client.md)
- 66 [Aiming the load at two breaches, and a rank that comes and goes](66-aiming-the-load.md)
- 67 [The size that the kernel keeps](67-the-size-that-the-kernel-keeps.md)
- 68 [The check of the final code](68-the-check-of-the-final-code.md)
- 69 [A handle that cannot expire](69-a-handle-that-cannot-expire.md)
- 70 [Long outages, and what a successor undoes](70-long-outages.md)
- 71 [The link count that the kernel keeps](71-the-link-count-that-the-kernel-keeps.md)
- 72 [One more check, and a drain under a writer](72-a-drain-under-a-writer.md)
- 73 [What a session takes with it](73-what-a-session-takes-with-it.md)
- 74 [File contents as a state machine in which a writer waits](74-contents-as-a-state-machine.md)
- 75 [A killed job's last commit goes beneath its rerun](75-beneath-the-rerun.md)
- 76 [Where a mount's memory went](76-a-mounts-memory.md)
- 77 [What a block is, and who may write it](77-what-a-block-is.md)
- 78 [Purging the largest file, and the longest queue](78-purging-in-steps.md)
- 79 [Finding leaked blocks without listing the pool](79-sweeping-without-listing.md)
- 80 [Checking file contents from outside](80-checking-contents-from-outside.md)
- 81 [File contents in the simulator](81-contents-in-the-simulator.md)
- 82 [How the defects in contents got past every check](82-how-the-defects-in-contents-were-missed.md)
- 83 [A budget inside the view](83-a-budget-inside-the-view.md)
- 84 [Moving what is too large for one step](84-moving-what-is-too-large-for-one-step.md)
- 85 [A successor must not die as its predecessor did](85-a-successor-must-not-die-the-same-way.md)
- 86 [Access is decided when a file is opened](86-access-is-decided-at-open.md)
- 87 [Checking and charging at the door](87-charging-at-the-door.md)
- 88 [A hostile client, and what it found](88-a-hostile-client.md)
- 89 [The end of a segment: how far it may grow, and how its loss is seen](89-the-end-of-a-segment.md)
- 90 [Compaction in steps, and counting dead bytes](90-compaction-in-steps.md)
- 91 [Checking a cluster that is in use](91-checking-a-busy-cluster.md)
- 92 [A slow store is only slow](92-a-slow-store-is-only-slow.md)
- 93 [Broken paths, dead connections, and other people's pools](93-a-server-is-judged-by-its-own-progress.md)
- 94 [`healthy` must be earned](94-healthy-must-be-earned.md)
- 95 [Who checks permissions: the mount, or the kernel too](95-who-checks-permissions.md)
- 96 [Workarounds that watch nobody](96-workarounds-that-watch-nobody.md)
- 97 [Killed jobs, and what the jobs on one mount share](97-kills-and-shares-in-a-mount.md)
- 98 [File locks: who owns one, and a table of any size](98-file-locks.md)
- 99 [A change that waits holds only its own place](99-a-window-of-open-changes.md)
- 100 [The baseline of the second round](100-the-baseline-of-the-second-round.md)
- 101 [Leasing a quiet directory whole](101-leasing-a-quiet-directory-whole.md)
- 102 [A seal is one record, and a change beats an unfinished one](102-a-seal-is-one-record.md)
- 103 [A removed tree keeps a hidden name](103-removing-a-sealed-tree.md)
- 104 [Walls inside the rank](104-walls-inside-the-rank.md)
- 105 [Reviewing contents: the defects were between the kernel and the machine](105-reviewing-contents.md)
- 106 [Against a local disk](106-against-a-local-disk.md)
- 107 [A second reading of the rank's bounds and the storage engine](107-a-second-reading-of-the-rank.md)
- 108 [What the kernel may keep of a sealed tree](108-what-the-kernel-may-keep-of-a-sealed-tree.md)
- 109 [Letting go of a removed tree](109-letting-go-of-a-removed-tree.md)
- 110 [A second look at jobs that share a node, and at limited credentials](110-a-second-look-at-jobs-that-share-a-node.md)
- 111 [What leases and seals gained](111-what-leases-and-seals-gained.md)
- 112 [Checking the fixes for contents, bounds and shared nodes](112-checking-steps-1-to-3.md)
- 113 [Four more crates, and a first build in a third of the time](113-crates-and-the-first-build.md)
- 114 [Serving a caller on its own core](114-serving-a-caller-on-its-own-core.md)
- 115 [Sending a small directory's attributes ahead](115-attributes-ahead.md)
- 116 [What followers gained](116-what-followers-gained.md)
- 117 [A version that was taken back, and a commit that was too much work](117-a-version-that-was-taken-back.md)
- 118 [Small files go through the rank, and are not packed by their client](118-small-files-through-the-rank.md)
- 119 [Messages and trips for a small file](119-messages-and-trips-for-a-small-file.md)
- 122 [Who hears of a loss](122-who-hears-of-a-loss.md)
- 123 [A cache lease of one second](123-a-lease-of-one-second.md)
- 124 [A holder's lease without appends](124-a-lease-without-appends.md)
- 125 [Who waits when a machine dies](125-who-waits-when-a-machine-dies.md)
- 126 [Witnesses: a stream is a connection, and the journal says who has it](126-witnesses.md)
- 127 [What a witness costs, against a lock of 45 s](127-what-a-witness-costs.md)
- 130 [Why bystanders waited, and a `status` that missed a wait](130-why-bystanders-waited.md)
- 131 [The hostile hour: memory, and a rename that takes ten turns](131-the-hostile-hour.md)
- 132 [Twelve thousand cold clients, and why the monitors were busy](132-twelve-thousand-cold-clients.md)
- 133 [A killed job with dirty mapped pages has to wait](133-a-killed-job-with-mapped-pages.md)
- 134 [One rank's rates, overload, and a hot file](134-rates-overload-and-a-hot-file.md)
- 135 [An outside check of sealed trees](135-an-outside-check-of-sealed-trees.md)
- 136 [Chaos seals trees](136-chaos-seals-trees.md)
- 137 [Packs: file contents out of the tables](137-packs.md)
- 138 [What packs take in the store, and what a flood of small files costs others](138-what-packs-cost.md)
- 139 [Damage to a table stays small](139-damage-stays-small.md)
- 141 [An outside check of early replies](141-an-outside-check-of-early-replies.md)
- 142 [Intents: early replies unless two changes race](142-intents.md)
- 143 [Walking a tree without a request for each file](143-walking-a-tree.md)
- 144 [Zeros in a log: an append that was lost, and not the race that we knew](144-zeros-from-a-lost-append.md)
- 145 [A snapshot is a checkpoint, taken in a pause](145-snapshots.md)
- 146 [What snapshots and backups cost](146-what-snapshots-cost.md)
- 147 [A backup is a snapshot's tables, and a restore begins a generation](147-backup-and-restore.md)
- 149 [An outside check of small files and packs](149-an-outside-check-of-small-files.md)
- 150 [An outside check of the caching rules](150-an-outside-check-of-the-caching-rules.md)
- 151 [An outside check of followers](151-an-outside-check-of-followers.md)
- 152 [Seeds and chaos with everything on, and two compactions that undid each other](152-seeds-with-everything-on.md)
- 153 [What intents, packs and witnesses gained together, and what they cost](153-what-the-new-mechanisms-gained-and-cost.md)
