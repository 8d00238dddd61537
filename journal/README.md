# The journal

One entry for each key decision: the problem, the options with their numbers, and what went wrong on the way. [The bugs](#bugs) follow them.

## Ten to read first
- 01 [Every operation is written once, over rows](01-rows-and-one-transaction.md)
- 04 [The journal and its fence](04-journal-and-fence.md)
- 14 [The simulator, and how it knows that a run was right](14-the-simulator.md)
- 17 [What FUSE allows, and what the mount does about the rest](17-what-fuse-allows.md)
- 142 [Intents: early replies unless two changes race](142-intents.md)
- 126 [Witnesses: a stream is a connection, and the journal says who has it](126-witnesses.md)
- 123 [A cache lease of one second (trade-off 3)](123-a-lease-of-one-second.md)
- 160 [A client that has lost something stops](160-a-client-that-has-lost-something-stops.md)
- 172 [A lease on a file's pages](172-a-lease-on-pages.md)
- 235 [Telling Ceph of a silent OSD](235-telling-ceph-of-a-silent-osd.md)

## The namespace and its ranks
- 01 [Every operation is written once, over rows](01-rows-and-one-transaction.md)
- 10 [A machine has no thread of its own](10-a-machine-has-no-thread.md)
- 23 [Migration is many small transactions, not a copy and a freeze](23-migration-in-small-steps.md)
- 31 [The balancer under real load](31-the-balancer-under-real-load.md)
- 37 [Attributes inside the directory entry, or in rows by inode number](37-attributes-in-the-entry.md)
- 42 [Counts show only what has committed](42-counts-across-ranks.md)
- 43 [Moving out of an overload](43-moving-out-of-an-overload.md)
- 64 [A name is not shown before its link is counted](64-names-wait-for-the-count.md)
- 66 [Aiming the load at two breaches, and a rank that comes and goes](66-aiming-the-load.md)
- 69 [A handle that cannot expire](69-a-handle-that-cannot-expire.md)
- 72 [One more check, and a drain under a writer](72-a-drain-under-a-writer.md)
- 83 [A budget inside the view](83-a-budget-inside-the-view.md)
- 84 [Moving what is too large for one step](84-moving-what-is-too-large-for-one-step.md)
- 85 [A successor must not die as its predecessor did](85-a-successor-must-not-die-the-same-way.md)
- 104 [Walls inside the rank](104-walls-inside-the-rank.md)
- 130 [Why bystanders waited, and a `status` that missed a wait](130-why-bystanders-waited.md)
- 188 [Inode numbers of 53 bits](188-inode-numbers-of-53-bits.md)
- 217 [Early votes, and why a popular file's link still takes two commits](217-early-votes.md)
- 218 [The balancer acts only for a rank that is short of time](218-balancing-only-when-short.md)
- 270 [Kestrel's load, and deaths under it, on separate machines](270-kestrel-on-separate-machines.md)
- 271 [A rank is short of time when its turns fill the clock](271-short-of-time-by-its-turns.md)
- 315 [Kestrel's load with its busiest subtrees split, and deaths under it](315-the-final-run-at-full-size.md)
- 316 [Three ways to shorten a lone link between ranks, and what each gives up](316-three-shorter-links.md)
- 317 [The balancer compares time, counts cores, and lets work go back](317-following-a-moving-load.md)
- 318 [Runs at scale, up to `37cba48`](318-runs-at-scale-before-the-mends.md)

## The journal, the tables and the store
- 02 [The local store commits by renaming](02-a-local-store-without-locks.md)
- 03 [RADOS: the guard, a full pool, and a silent OSD](03-rados.md)
- 04 [The journal and its fence](04-journal-and-fence.md)
- 05 [Our own tables, not SlateDB's](05-own-tables-not-slatedb.md)
- 06 [The memtable and the caches](06-memtable-and-caches.md)
- 07 [Replaying gigabytes, and serving meanwhile](07-parallel-replay.md)
- 30 [A rank much larger than its cache](30-a-rank-larger-than-its-cache.md)
- 55 [Torn, or rotten?](55-torn-or-rotten.md)
- 56 [Denser blocks, and what bounds a cold look-up](56-denser-blocks-and-cold-look-ups.md)
- 59 [Commit at once only if someone waits](59-commit-when-someone-waits.md)
- 89 [The end of a segment: how far it may grow, and how its loss is seen](89-the-end-of-a-segment.md)
- 90 [Compaction in steps, and counting dead bytes](90-compaction-in-steps.md)
- 92 [A slow store is only slow](92-a-slow-store-is-only-slow.md)
- 107 [A second reading of the rank's bounds and the storage engine](107-a-second-reading-of-the-rank.md)
- 137 [Packs: file contents out of the tables](137-packs.md)
- 138 [What packs take in the store, and what a flood of small files costs others](138-what-packs-cost.md)
- 139 [Damage to a table stays small](139-damage-stays-small.md)
- 181 [An upgrade converts nothing](181-upgrades-convert-nothing.md)
- 182 [The rank map lists the monitors](182-the-map-lists-the-monitors.md)

## Early replies, order and loss
- 22 [What an absent client may block](22-grants-as-locks.md)
- 32 [The shape of grants: a directory, or a prefix of its names](32-the-shape-of-grants.md)
- 39 [A new directory has only its maker's names](39-a-new-directory-has-only-my-names.md)
- 70 [Long outages, and what a successor undoes](70-long-outages.md)
- 73 [What a session takes with it](73-what-a-session-takes-with-it.md)
- 99 [A change that waits holds only its own place](99-a-window-of-open-changes.md)
- 122 [Who hears of a loss](122-who-hears-of-a-loss.md)
- 126 [Witnesses: a stream is a connection, and the journal says who has it](126-witnesses.md)
- 127 [What a witness costs, against a lock of 45 s](127-what-a-witness-costs.md)
- 142 [Intents: early replies unless two changes race](142-intents.md)
- 153 [What intents, packs and witnesses gained together, and what they cost](153-what-the-new-mechanisms-gained-and-cost.md)
- 160 [A client that has lost something stops](160-a-client-that-has-lost-something-stops.md)
- 164 [A full store drops no accepted byte](164-a-full-store-drops-no-byte.md)
- 165 [Keeping bytes until their commit is answered](165-keeping-bytes-until-their-commit.md)
- 166 [A late write is kept, or else reported](166-a-late-write-is-kept-or-reported.md)
- 168 [A job's order, and deposits through a living rank](168-deposits.md)
- 197 [Hearing of `syncfs` through a loop device](197-a-tripwire-for-syncfs.md)
- 198 [Bringing a stopped node back under Slurm](198-bringing-a-stopped-node-back.md)
- 215 [One order for all of a client's steps](215-one-order-for-a-client.md)
- 216 [A change carries its client's earlier steps](216-carrying-earlier-steps.md)
- 232 [An intent for a subtree only for a sweep](232-intents-for-sweeps-only.md)
- 350 [A change expires](350-a-change-expires.md)

## Deaths and takeovers
- 08 [Telling a dead server from a slow observer](08-telling-dead-from-slow.md)
- 13 [Every reaction to silence is multiplied by 12,000 clients](13-when-the-client-loses-patience.md)
- 33 [Following the stall in the hard scenarios](33-following-the-stall.md)
- 50 [Overload may cost time, and nothing else](50-overload-must-not-feed-itself.md)
- 51 [A client is welcomed before its capabilities are in the table](51-a-storm-without-the-table.md)
- 62 [The 15.6 s was TCP backing off](62-a-link-that-drops-packets.md)
- 63 [Waits of a second with no fault: narrowed, and not found](63-waits-with-no-fault.md)
- 65 [Three waits for a client, and which could be ended](65-what-still-waits-for-a-client.md)
- 93 [Broken paths, dead connections, and other people's pools](93-a-server-is-judged-by-its-own-progress.md)
- 124 [A holder's lease without appends (trade-off 4)](124-a-lease-without-appends.md)
- 125 [Who waits when a machine dies](125-who-waits-when-a-machine-dies.md)
- 132 [Twelve thousand cold clients, and why the monitors were busy](132-twelve-thousand-cold-clients.md)
- 195 [A silent client is evicted only for somebody's sake](195-evicting-for-somebodys-sake.md)
- 196 [An administrator's eviction has two steps](196-evicting-in-two-steps.md)
- 230 [Racks](230-racks.md)
- 231 [Judging servers by their service](231-judging-by-service.md)
- 233 [Overlapping the timers of a takeover](233-overlapping-the-timers.md)
- 235 [Telling Ceph of a silent OSD](235-telling-ceph-of-a-silent-osd.md)
- 236 [Taking handshakes and maps out of a takeover](236-spare-connections-and-map-updates.md)
- 237 [A quicker replay, and an allowance that does not compound](237-bounding-the-replay.md)
- 265 [A rack with one of Ceph's monitors in it](265-a-rack-with-one-of-cephs-monitors.md)
- 266 [Judging servers by the time that they lose](266-judging-by-lost-time.md)
- 267 [Storms at full size, and a bound on the ledger](267-storms-and-the-ledgers-bound.md)
- 268 [Serving names before every hello is in](268-serving-names-before-the-hellos.md)
- 310 [Comparing a late holder with other holders](310-comparing-holders-with-holders.md)
- 311 [How the goals for deaths stand](311-how-the-goals-for-deaths-stand.md)
- 415 [Replays that go round a broken path](415-replays-round-a-broken-path.md)
- 416 [A list of the files that run](416-a-list-of-running-files.md)
- 524 [The bookmark is written beside the append](524-the-bookmark-beside-the-append.md)
- 525 [Nobody waits for another's link to a popular file](525-nobody-waits-for-anothers-link.md)
- 526 [The writes of a takeover](526-the-writes-of-a-takeover.md)
- 527 [A shorter replay, and a journal that is still slow to fill](527-a-shorter-replay.md)
- 529 [The waits that break "other ranks keep serving"](529-waits-that-break-other-ranks-keep-serving.md)
- 585 [Storms, replays and writes in a row: the last tuning](585-storms-replays-and-writes-in-a-row.md)
- 651 [A successor's second, and how a node with pages hears of it](651-a-successors-second.md)
- 652 [Every timer whose end lets somebody go on](652-every-timer-that-lets-somebody-go-on.md)

## Caches and leases
- 12 [The client keeps one cache table per rank, and distrusts answers that were overtaken](12-the-client-cache.md)
- 101 [Leasing a quiet directory whole](101-leasing-a-quiet-directory-whole.md)
- 115 [Sending a small directory's attributes ahead](115-attributes-ahead.md)
- 123 [A cache lease of one second (trade-off 3)](123-a-lease-of-one-second.md)
- 143 [Walking a tree without a request for each file](143-walking-a-tree.md)
- 210 [Caching the counts of hard-linked files](210-caching-hard-linked-files.md)
- 211 [Fewer requests to make and remove a tree](211-what-a-reply-leases.md)
- 212 [Fetching ahead of a scan](212-scanning-ahead.md)
- 255 [Where a tree's time goes](255-where-a-trees-time-goes.md)

## File contents
- 16 [File contents: one buffer, one commit, and appends that move](16-file-contents.md)
- 60 [What deleting costs the others](60-what-deleting-costs.md)
- 67 [The size that the kernel keeps](67-the-size-that-the-kernel-keeps.md)
- 74 [File contents as a state machine in which a writer waits](74-contents-as-a-state-machine.md)
- 75 [A killed job's last commit goes beneath its rerun](75-beneath-the-rerun.md)
- 76 [Where a mount's memory went](76-a-mounts-memory.md)
- 77 [What a block is, and who may write it](77-what-a-block-is.md)
- 78 [Purging the largest file, and the longest queue](78-purging-in-steps.md)
- 79 [Finding leaked blocks without listing the pool](79-sweeping-without-listing.md)
- 117 [A version that was taken back, and a commit that was too much work](117-a-version-that-was-taken-back.md)
- 118 [Small files go through the rank, and are not packed by their client](118-small-files-through-the-rank.md)
- 119 [Messages and trips for a small file](119-messages-and-trips-for-a-small-file.md)
- 133 [A killed job with dirty mapped pages has to wait](133-a-killed-job-with-mapped-pages.md)
- 144 [Zeros in a log: an append that was lost, and not the race that we knew](144-zeros-from-a-lost-append.md)
- 172 [A lease on a file's pages](172-a-lease-on-pages.md)
- 178 [Databases that share memory through a file](178-shared-memory-across-nodes.md)
- 179 [Knowing who runs a program, with no record for each start](179-who-runs-a-program.md)
- 183 [A mount proves the data pool before it serves](183-a-mount-proves-the-data-pool.md)
- 191 [Counting holes](191-counting-holes.md)
- 200 [A truncation locks the file on every node that reads it](200-a-truncation-locks-the-file-on-every-node.md)
- 201 [What a stream costs a mount](201-what-a-stream-costs-a-mount.md)
- 207 [Appends to a shared log](207-appends-to-a-shared-log.md)
- 405 [Timers on writes and locks](405-timers-on-writes-and-locks.md)
- 477 [A recall names ranges](477-a-recall-names-ranges.md)
- 478 [Spilling the copies of mapped pages](478-spilling-the-copies-of-mapped-pages.md)
- 479 [Checking the proofs about pages](479-checking-the-proofs-about-pages.md)
- 480 [An attack on programs' locks, and on what a grant renews](480-an-attack-on-programs-locks.md)
- 516 [A job's own log is buffered under a lease](516-a-jobs-own-log.md)
- 517 [Locks are taken ahead of an owner that strides](517-locks-ahead-of-a-stride.md)
- 518 [The helper reads ahead of a stream](518-reading-ahead-of-a-stream.md)
- 650 [No log is buffered](650-no-log-is-buffered.md)
- 660 [Who waits for a killed step's output](660-who-waits-for-a-killed-step.md)
- 661 [Every buffered byte has its own writer](661-every-byte-has-its-own-writer.md)
- 670 [The helper's errands: one enum, one queue, and no failure as an answer](670-the-helpers-errands.md)
- 671 [How far the spill's disk is trusted](671-trusting-the-local-disk.md)
- 672 [io_uring's position on older kernels](672-a-rings-position.md)

## The mount and the kernel
- 17 [What FUSE allows, and what the mount does about the rest](17-what-fuse-allows.md)
- 18 [The kernel caches no names](18-kernel-caching.md)
- 46 [Five bugs at the client's edges, and one limit](46-known-bugs-at-the-client.md)
- 47 [In a mount, a wake-up costs more than a request](47-a-wake-up-costs-more-than-a-request.md)
- 71 [The link count that the kernel keeps](71-the-link-count-that-the-kernel-keeps.md)
- 95 [Who checks permissions: the mount, or the kernel too](95-who-checks-permissions.md)
- 96 [Workarounds that watch nobody](96-workarounds-that-watch-nobody.md)
- 97 [Killed jobs, and what the jobs on one mount share](97-kills-and-shares-in-a-mount.md)
- 114 [Serving a caller on its own core](114-serving-a-caller-on-its-own-core.md)
- 116 [What followers gained](116-what-followers-gained.md)
- 187 [The kernel's third trip for each step of a path](187-the-kernels-third-trip.md)
- 192 [Times of access](192-times-of-access.md)
- 220 [Lending directories to the kernel](220-lending-directories-to-the-kernel.md)
- 250 [A second defence for loans](250-a-second-defence-for-loans.md)
- 251 [Starts that end](251-starts-that-end.md)
- 252 [A short way for repeated requests](252-a-short-way-for-repeated-requests.md)
- 253 [Where the pipeline's time goes](253-where-the-pipelines-time-goes.md)
- 290 [Containers](290-containers.md)
- 300 [The pipeline with only names lent](300-the-pipeline-with-only-names-lent.md)
- 334 [Lending only names](334-lending-only-names.md)
- 340 [What `/proc` does not prove is unknown](340-what-proc-does-not-prove-is-unknown.md)
- 341 [No change goes past a silent storer](341-no-change-goes-past-a-silent-storer.md)
- 400 [The timers of the page cache](400-the-timers-of-the-page-cache.md)
- 410 [Files that are used without being open](410-files-that-are-used-without-being-open.md)
- 411 [Renames that wait](411-renames-that-wait.md)
- 412 [Moving a bound entry](412-moving-a-bound-entry.md)
- 401 [The race tester with no excuse for a plain `read`](401-the-race-tester-with-no-excuse.md)
- 449 [The mount's folders](449-the-mounts-folders.md)
- 456 [Stored answers to checks, and receipts](456-stored-answers-and-receipts.md)
- 457 [No second trip for access lists](457-no-second-trip-for-lists.md)
- 487 [Refusing what cannot be kept](487-refusing-what-cannot-be-kept.md)
- 488 [A mount sees its callers, or does not start](488-a-mount-sees-its-callers-or-does-not-start.md)
- 489 [Checking the proofs about names](489-checking-the-proofs-about-names.md)
- 492 [A keeper outlives the mount](492-a-keeper-outlives-the-mount.md)
- 450 [Our own read loop](450-our-own-read-loop.md)
- 451 [Pollers in place of followers](451-pollers-in-place-of-followers.md)
- 452 [Pollers and scheduling groups](452-pollers-and-scheduling-groups.md)
- 453 [Trying to break stored answers and wide modes](453-trying-to-break-stored-answers-and-wide-modes.md)
- 490 [Attacking the keeper](490-attacking-the-keeper.md)
- 493 [The sender reads its answer, and servers poll while they are busy](493-the-sender-reads-its-answer.md)
- 458 [Attacks on the pollers, and on judging by lists](458-attacks-on-the-pollers-and-on-judging.md)
- 459 [Where the pipeline's time goes](459-where-the-pipelines-time-goes.md)
- 494 [Attacking the mount's refusals](494-attacking-the-refusals.md)
- 498 [A shorter CI](498-a-shorter-ci.md)
- 564 [Hiding a directory's group from the kernel](564-hiding-a-directorys-group.md)
- 565 [Pages of attributes ahead of a scan](565-pages-of-attributes-ahead-of-a-scan.md)
- 500 [Pollers in an idle cgroup](500-pollers-in-an-idle-cgroup.md)
- 501 [Where the pipeline's time goes now](501-where-the-pipelines-time-goes-now.md)
- 624 [Tuning a trip, and what no tuning reaches](624-tuning-a-trip.md)
- 633 [What is left of a call's time](633-what-is-left-of-a-calls-time.md)
- 641 [A crate for the kernel's cache](641-a-crate-for-the-kernels-cache.md)
- 690 [Following a move on a busy node](690-following-a-move-on-a-busy-node.md)
- 691 [No answer detaches a mount](691-no-answer-detaches-a-mount.md)

## File locks
- 98 [File locks: who owns one, and a table of any size](98-file-locks.md)
- 205 [A queue for those who wait for a lock](205-a-queue-for-locks.md)
- 206 [Keeping a lock for a loop](206-keeping-a-lock.md)
- 435 [Watching listings for locks](435-watching-listings.md)
- 482 [Running and writing a program are hidden locks](482-programs-are-hidden-locks.md)
- 483 [A grant renews only the files that have changed](483-a-grant-renews-only-what-has-changed.md)
- 484 [A silent storer is still passed, and not evicted](484-storers-stay-as-they-are.md)
- 485 [Trying the recalls of ranges](485-trying-the-recalls-of-ranges.md)

## Seals, snapshots and repair
- 102 [A seal is one record, and a change beats an unfinished one](102-a-seal-is-one-record.md)
- 103 [A removed tree keeps a hidden name](103-removing-a-sealed-tree.md)
- 108 [What the kernel may keep of a sealed tree](108-what-the-kernel-may-keep-of-a-sealed-tree.md)
- 109 [Letting go of a removed tree](109-letting-go-of-a-removed-tree.md)
- 111 [What leases and seals gained](111-what-leases-and-seals-gained.md)
- 145 [A snapshot is a checkpoint, taken in a pause](145-snapshots.md)
- 146 [What snapshots and backups cost](146-what-snapshots-cost.md)
- 147 [A backup is a snapshot's tables, and a restore begins a generation](147-backup-and-restore.md)
- 184 [A folder keeps several backups](184-a-folder-keeps-several-backups.md)
- 285 [Repair: salvage what can be read, then mend the namespace](285-repair-by-salvage-and-mending.md)
- 286 [Snapshots under `.snap`, and several schedules](286-snapshots-under-snap.md)
- 287 [Draining a rank that has parts of snapshots](287-a-retired-ranks-estate.md)
- 360 [A repair gives up only what it has failed to read](360-reading-round-damage.md)
- 361 [A holder restarts a journal that has lost its last segment](361-restarting-a-journal.md)
- 556 [Backups with contents](556-backups-with-contents.md)
- 557 [What has changed between two snapshots](557-what-has-changed.md)
- 609 [Where a backup's time goes](609-where-a-backups-time-goes.md)
- 680 [Fencing the commands that delete](680-fencing-the-commands-that-delete.md)
- 681 [Late requests in S3](681-late-requests-in-s3.md)
- 682 [Only proved losses](682-only-proved-losses.md)

## Access and sharing a site
- 27 [Attacking a credential](27-attacking-a-credential.md)
- 86 [Access is decided when a file is opened](86-access-is-decided-at-open.md)
- 87 [Checking and charging at the door](87-charging-at-the-door.md)
- 88 [A hostile client, and what it found](88-a-hostile-client.md)
- 110 [A second look at jobs that share a node, and at limited credentials](110-a-second-look-at-jobs-that-share-a-node.md)
- 131 [The hostile hour: memory, and a rename that takes ten turns](131-the-hostile-hour.md)
- 186 [Where an access list lives](186-where-an-access-list-lives.md)
- 275 [Quotas](275-quotas.md)
- 280 [Scanning the tables for `du`, `find` and `check`](280-scanning-the-tables.md)
- 281 [Removing what a scan has found](281-removing-what-a-scan-has-found.md)
- 282 [Whose the load is, and limits on it](282-whose-load-and-limits.md)
- 320 [A shared site, point by point](320-a-shared-site-point-by-point.md)
- 380 [Overlays, and the kernel's checks on every shared mount](380-overlays-and-the-kernels-checks.md)
- 381 [Binds that cannot follow a rename](381-binds-that-cannot-follow.md)

## Operating and moving in
- 28 [What an operator sees](28-what-an-operator-sees.md)
- 29 [Importing while the rank serves](29-importing-while-serving.md)
- 57 [Two things that had never been seen properly](57-the-guide-and-the-big-directory.md)
- 91 [Checking a cluster that is in use](91-checking-a-busy-cluster.md)
- 94 [`healthy` must be earned](94-healthy-must-be-earned.md)
- 113 [Four more crates, and a first build in a third of the time](113-crates-and-the-first-build.md)
- 189 [A tree moved in and out by everyday tools](189-a-tree-moved-in-and-out.md)
- 190 [Importing whole files](190-importing-whole-files.md)
- 225 [A second review of the import](225-a-second-review-of-the-import.md)
- 332 [Trying the guides and the packages as a new user](332-trying-the-guides-and-packages.md)
- 370 [What a purge can prove](370-what-a-purge-can-prove.md)
- 472 [One rule for paths](472-one-rule-for-paths.md)
- 473 [A restore that can be undone](473-a-restore-that-can-be-undone.md)
- 474 [A second import](474-a-second-import.md)
- 475 [What a purge and a backup spare](475-what-a-purge-and-a-backup-spare.md)
- 476 [Attacking the goodbye at exit, and a purge's evictions](476-attacking-the-goodbye-and-the-purges-evictions.md)
- 548 [A mount is handed to a new process](548-a-mount-is-handed-to-a-new-process.md)
- 549 [A second look at rolling upgrades](549-a-second-look-at-rolling-upgrades.md)
- 540 [One level for the cluster](540-one-level-for-the-cluster.md)
- 541 [An upgrade between two real builds](541-an-upgrade-between-two-builds.md)
- 616 [A newcomer deploys, upgrades and restores from the documents](616-a-newcomers-trial.md)
- 700 [A command takes a name only if the rank finds it at its path](700-commands-take-only-what-was-meant.md)
- 701 [No one wall clock dates a file](701-one-time-for-the-cluster.md)

## The servers' speed, and measuring
- 11 [Cheap handshakes, and what real processes showed](11-handshakes-and-real-processes.md)
- 20 [Measuring a stall so that it cannot flatter](20-measuring-a-stall.md)
- 21 [A load generator that checks every answer and still costs little](21-the-load-generator.md)
- 38 [Who runs the rank: any thread, or one](38-an-engine-for-a-busy-rank.md)
- 41 [The baseline](41-baseline.md)
- 58 [Connections are packed onto threads by their load](58-packing-connections-by-load.md)
- 100 [The baseline of the second round](100-the-baseline-of-the-second-round.md)
- 106 [Against a local disk](106-against-a-local-disk.md)
- 134 [One rank's rates, overload, and a hot file](134-rates-overload-and-a-hot-file.md)
- 155 [What the mends cost](155-what-the-mends-cost.md)
- 199 [What the stop, the lease on pages and access lists cost together](199-what-these-mends-cost.md)
- 226 [Reads on many cores](226-readers.md)
- 227 [A leaner path for a request](227-a-leaner-path.md)
- 240 [Upkeep for a crowd](240-upkeep-for-a-crowd.md)
- 260 [Readers for every credential, new directories and environments](260-readers-for-everybody.md)
- 261 [The roofline of a request, and prefetching](261-the-roofline-of-a-request.md)
- 262 [No early reply before a sync](262-no-early-reply-before-a-sync.md)
- 305 [`kestrel` profiled at full size](305-kestrel-profiled-at-full-size.md)
- 330 [Benchmark runs up to `5a48fb40`](330-benchmark-runs-up-to-5a48fb40.md)
- 462 [Where the time goes at full size](462-where-the-time-goes-at-full-size.md)
- 463 [A holder's link that is overfull stays so](463-a-link-that-collapses.md)
- 464 [A share for long listings](464-a-share-for-long-listings.md)
- 465 [Trying the reading of revocations](465-trying-the-reading-of-revocations.md)
- 508 [Confirming a change only if another client has looked](508-confirming-only-what-was-looked-at.md)
- 509 [What polling gains and costs, and what is left of a tree's time](509-what-polling-gains-and-costs.md)
- 532 [Clients pause, so that an overfull link drains](532-keeping-the-queue-out-of-the-network.md)
- 533 [Fewer packets, and fewer shadow queries](533-fewer-packets-and-shadow-queries.md)
- 534 [A machine that has lost its cores, and machines with several servers](534-stolen-cores-and-shared-hosts.md)
- 535 [A quarter of the size, before and after](535-a-quarter-of-the-size.md)
- 537 [Why a holder's memory went on growing](537-why-a-holders-memory-grows.md)
- 592 [Clients pause only while the holder loses packets](592-pausing-only-for-lost-packets.md)
- 593 [The last run at full size](593-the-last-run-at-full-size.md)
- 625 [The last code against `bec01b4e` and `a428e2f`](625-the-last-code-against-the-earlier-ones.md)
- 626 [Benchmark runs up to `968c2e3c`](626-benchmark-runs-up-to-968c2e3c.md)
- 702 [What the mends of writes, leases, names and commands cost](702-what-these-mends-cost.md)

## Checking
- 09 [Two small models, checked exhaustively](09-models.md)
- 14 [The simulator, and how it knows that a run was right](14-the-simulator.md)
- 15 [What the simulator found](15-what-the-simulator-found.md)
- 24 [Checking a history without knowing the server](24-checking-from-outside.md)
- 25 [What `rankfs chaos` found](25-what-chaos-found.md)
- 26 [What the planted breaches said about the faults](26-planted-breaches.md)
- 36 [A review of the fault tests that were changed](36-tests-that-were-changed.md)
- 40 [The second check from outside](40-the-second-check.md)
- 61 [The last check from outside](61-the-last-check.md)
- 68 [The check of the final code](68-the-check-of-the-final-code.md)
- 80 [Checking file contents from outside](80-checking-contents-from-outside.md)
- 81 [File contents in the simulator](81-contents-in-the-simulator.md)
- 82 [How the defects in contents got past every check](82-how-the-defects-in-contents-were-missed.md)
- 105 [Reviewing contents: the defects were between the kernel and the machine](105-reviewing-contents.md)
- 112 [Checking the fixes for contents, bounds and shared nodes](112-checking-steps-1-to-3.md)
- 135 [An outside check of sealed trees](135-an-outside-check-of-sealed-trees.md)
- 136 [Chaos seals trees](136-chaos-seals-trees.md)
- 141 [An outside check of early replies](141-an-outside-check-of-early-replies.md)
- 149 [An outside check of small files and packs](149-an-outside-check-of-small-files.md)
- 150 [An outside check of the caching rules](150-an-outside-check-of-the-caching-rules.md)
- 151 [An outside check of followers](151-an-outside-check-of-followers.md)
- 152 [Seeds and chaos with everything on, and two compactions that undid each other](152-seeds-with-everything-on.md)
- 154 [An outside check after the first mends](154-an-outside-check-after-the-first-mends.md)
- 156 [An outside check after the second mends](156-an-outside-check-after-the-second-mends.md)
- 157 [An outside check after the third mends](157-an-outside-check-after-the-third-mends.md)
- 158 [An outside check after the last mends](158-an-outside-check-after-the-last-mends.md)
- 159 [An outside check after the stop and the lease](159-an-outside-check-after-the-stop-and-the-lease.md)
- 177 [A race tester on the real kernel](177-a-race-tester-on-the-real-kernel.md)
- 249 [An outside check after racks and the lease on sizes](249-an-outside-check-after-racks-and-the-lease-on-sizes.md)
- 292 [An outside check after loans and readers](292-an-outside-check-after-loans-and-readers.md)
- 325 [The outside check of the final code](325-the-outside-check-of-the-final-code.md)
- 327 [Losses, contents and moving in, point by point](327-losses-contents-and-moving-in-point-by-point.md)
- 328 [Which cases CI can bear](328-which-cases-ci-can-bear.md)
- 331 [Runs of chaos and the fuzzers up to `5a48fb40`](331-chaos-and-fuzzing-runs-up-to-5a48fb40.md)
- 333 [Runs of standard test suites, mostly before the first release](333-compatibility-runs-before-the-first-release.md)
- [Runs of chaos before the mends](chaos-runs-before-the-mends.md)
- 390 [Cases under conditions](390-cases-under-conditions.md)
- 391 [Another record of `938540b6` under faults](391-a-record-of-the-release.md)
- 392 [A check of the changed tests](392-a-check-of-the-changed-tests.md)
- 425 [Following the testers' leads](425-following-the-leads.md)
- 427 [What the mends cost](427-what-the-mends-cost.md)
- 428 [A record of `342b921d` under faults](428-a-record-after-the-first-mends.md)
- 426 [A run of the tests that CI leaves out](426-the-tests-that-are-run-by-hand.md)
- 429 [A second check of the changed tests](429-a-second-check-of-the-changed-tests.md)
- 431 [A second look at the proofs](431-a-second-look-at-the-proofs.md)
- 436 [Checking the timers that were called harmless](436-checking-the-harmless-timers.md)
- 443 [Untidy files, the last kinds of damage, and the pipeline through faults](443-untidy-files-and-the-last-kinds-of-damage.md)
- 430 [A record of `610ec804` under faults](430-a-record-of-the-last-code.md)
- 444 [Installing it outside the checkout](444-installing-the-last-code.md)
- 447 [A third check of the changed tests](447-a-third-check-of-the-changed-tests.md)
- 448 [The last checks of the mended code](448-the-last-checks.md)
- 499 [Trying the commands, and the merged code](499-trying-the-commands.md)
- 510 [An attack on the lease on logs](510-an-attack-on-the-lease-on-logs.md)
- 528 [Attacking the clients' pauses and the hints of shadows](528-attacking-the-pauses-and-the-hints.md)
- 536 [An attack on the bookmark, and on popular files' counts](536-attacking-the-bookmark-and-popular-files.md)
- 566 [Trying to lose data with backups](566-trying-to-lose-data-with-backups.md)
- 502 [An attack on hidden groups](502-attack-on-hidden-groups.md)
- 519 [An attack on looks, walks and turns](519-attacking-looks-walks-and-turns.md)
- 542 [Attacking the replacement of mounts](542-attacking-the-replacement-of-mounts.md)
- 576 [A record of the last code under faults](576-a-record-of-the-last-code.md)
- 584 [New seeds on the last code](584-new-seeds-on-the-last-code.md)
- 586 [An attack on the replay, the fences' watch, stolen cores, link counts and scans](586-attacking-the-replay-the-fences-and-scans.md)
- 600 [Each open loss, hole and wrong answer, and why it stays](600-what-stays-open-and-why.md)
- 601 [An attack on mends that nobody else had tried](601-an-attack-on-unread-mends.md)
- 608 [A second attack on backups](608-a-second-attack-on-backups.md)
- 627 [An attack on the one read for an open directory](627-attack-on-one-read-for-an-open-directory.md)
- 632 [An hour against logs and killed jobs](632-an-hour-against-logs-and-killed-jobs.md)
- 640 [Folders for the cases, and a shorter CI](640-folders-for-the-cases-and-a-shorter-ci.md)

## Bugs
One entry for each: how it showed, its cause, its mend, its test, and what the mend cost. `scripts/test-defects A1` runs the cases of one.

### A. Syncs, locks, killed jobs, open files and unmounts
| | Bug | State |
|---|---|---|
| A1 | [`fsync` waits for one rank, often not the file's](bug-A1-fsync-asks-one-rank.md) | mended |
| A2 | [Lost writes are told only to the descriptors that are open just then](bug-A2-lost-writes-are-forgotten.md) | mended |
| A3 | [`rankfs_sync` succeeds after writes were lost](bug-A3-library-sync-hides-a-loss.md) | mended |
| A4 | [A second job's `fsync` succeeds over its loss, a minute after the first job was told](bug-A4-second-job-is-not-told.md) | mended |
| A5 | [A killed `fsync` uses up the report of a loss](bug-A5-killed-fsync-takes-the-news.md) | mended |
| A6 | [A lost rename does not fail its file's `fsync`](bug-A6-lost-rename-is-not-told.md) | mended |
| A7 | [The second half of a lost sequence destroys safe files](bug-A7-second-half-of-a-lost-sequence.md) | mended |
| A8 | [A file that has moved is written under a lock that its old rank has ended](bug-A8-moved-file-is-written-under-a-lost-lock.md) | mended |
| A9 | [An evicted job never hears that its lock has gone](bug-A9-job-never-hears-that-its-lock-was-lost.md) | mended |
| A10 | [A killed job's delayed `rm` deletes its rerun's synced output](bug-A10-killed-jobs-rm-lands-late.md) | mended |
| A11 | [A killed job's truncation empties a file that was published afterwards](bug-A11-killed-jobs-truncation-lands-late.md) | mended |
| A12 | [If a job and its rerun are both killed, the first attempt can end on top](bug-A12-twice-killed-job-ends-with-its-first-attempt.md) | mended |
| A13 | [A successor refuses the replays of holes](bug-A13-replayed-holes-are-refused.md) | mended |
| A14 | [`umount` returns before anything is safe](bug-A14-umount-does-not-wait.md) | mended |
| A15 | [`rankfs down` drops closed files, and exits 0](bug-A15-down-drops-closed-files.md) | mended |
| A16 | [With `-o sync`, changes of names can still be undone](bug-A16-sync-mount-changes-names-early.md) | mended |
| A17 | [`sync` and `syncfs` succeed and save nothing](bug-A17-syncfs-saves-nothing.md) | mended |
| A18 | [`fsync` gives EIO because librados sent a block twice](bug-A18-block-sent-twice.md) | mended |
| A19 | [An outage of the name server fails a mount's first write](bug-A19-name-outage-fails-a-write.md) | mended |
| A20 | [`rankfs_disconnect` gives -EIO after 30 s, though nothing is lost](bug-A20-disconnect-gives-up.md) | mended |
| A21 | [The newest eviction can be the first that a rank forgets](bug-A21-newest-eviction-is-forgotten.md) | mended |
| A22 | [An unlock passes on only its own file](bug-A22-unlock-passes-on-only-its-own-file.md) | mended |
| A23 | [A lock renews only its own file](bug-A23-lock-renews-only-its-own-file.md) | mended |
| A24 | [An evicted mount's unsent changes land under the lock's next holder](bug-A24-changes-under-a-lost-lock-land-later.md) | mended |
| A25 | [A file is purged just after it was opened](bug-A25-purged-after-an-open.md) | mended |
| A26 | [A stalled journal gets an honest client taken for deaf](bug-A26-honest-client-taken-for-deaf.md) | mended |
| A27 | [A drain purges an open file](bug-A27-drain-purges-an-open-file.md) | mended |
| A28 | [A node that missed a drain holds nothing at the heir](bug-A28-missed-drain-holds-nothing.md) | mended |
| A29 | [A file that is bound into a container vanishes after it is replaced](bug-A29-bound-file-vanishes.md) | mended |
| A30 | [Later appends land after a lost one](bug-A30-later-appends-land-after-a-lost-one.md) | mended |
| A31 | [A client is never told of its eviction by a rank that has since retired](bug-A31-eviction-by-a-retired-rank.md) | mended |
| A32 | [A writer that was overtaken 16 times sends its change with no condition](bug-A32-overtaken-writer-drops-its-condition.md) | **mended, but for a library program on a link with over 6.4 s a trip** |
| A33 | [An unmount drops a killed job's writes after a minute of outage](bug-A33-unmount-drops-a-backlog.md) | mended |
| A34 | [`mount -a` fails once rankfs is mounted](bug-A34-mount-a-fails-the-second-time.md) | mended |
| A35 | [`rankfs down` says nothing of a mount's lost changes](bug-A35-down-is-silent-about-a-loss.md) | mended |
| A36 | [A directory's `fsync` that waits for another rank holds up its neighbours](bug-A36-waiting-sync-holds-its-directory.md) | mended |
| A37 | [An `umount` that waits cannot be killed](bug-A37-waiting-umount-cannot-be-killed.md) | **partly mended** |
| A38 | [A slow client can never truncate a busy file](bug-A38-slow-writer-starves.md) | mended |
| A40 | [A killed process makes late the writes of a living one that shares its descriptor](bug-A40-killed-process-makes-anothers-writes-late.md) | mended |
| A41 | [An unlock leaves behind what a child stored through an inherited descriptor](bug-A41-unlock-misses-a-childs-mapping.md) | mended |
| A42 | [Stores through a mapping land after their lock was lost](bug-A42-stores-under-a-lost-lock-land.md) | mended |
| A43 | [A lock ends without the writes of a daemon that had inherited it](bug-A43-daemons-writes-are-not-passed-on.md) | mended |
| A44 | [After `umount -f`, a job reads on while its lock is free](bug-A44-job-reads-on-after-a-forced-unmount.md) | mended |
| A45 | [A killed job's appends land after its rerun's](bug-A45-killed-jobs-appends-land-late.md) | mended |
| A50 | [A census evicts an honest client that is only slow](bug-A50-slow-client-is-evicted-by-a-census.md) | mended |
| A51 | [A census evicts a mount that cannot say what its kernel holds](bug-A51-stuck-mount-is-evicted-by-a-census.md) | mended |
| A52 | [A credential that is confined to nothing keeps every deleted file](bug-A52-confined-credential-stops-all-purges.md) | mended |
| A53 | [A hostile credential can keep deleted files from being freed](bug-A53-a-credential-keeps-deleted-files.md) | **no mend is possible** |
| A54 | [`rankfs down` says nothing of a loss if the mount has ended before](bug-A54-down-forgets-a-loss.md) | mended |
| A55 | [A script removes its input after a full store has lost its output](bug-A55-script-goes-on-after-a-lost-output.md) | mended |
| A56 | [On RADOS, the library hangs when an exit handler writes](bug-A56-library-hangs-in-an-exit-handler.md) | mended |
| A57 | [A commit of two jobs' writes counts for only one](bug-A57-a-shared-commit-counts-for-one-job.md) | mended |
| A58 | [A refused truncation is sent again after its lock has gone](bug-A58-refused-truncation-ignores-its-lock.md) | mended |
| A59 | [An append that a full store refuses counts twice in the file's size](bug-A59-refused-append-counts-twice.md) | mended |
| A60 | [Unrelated tasks in one process group wait for each other's dead rank](bug-A60-tasks-wait-for-each-others-rank.md) | mended |
| A61 | [The refusal of a harmless change lets a later one destroy an original](bug-A61-harmless-refusal-uses-up-the-guard.md) | mended |
| A62 | [An overwrite does not wait for its job's copy if another job wrote first](bug-A62-shared-commit-skips-the-order.md) | mended |
| A63 | [On a mount that waits at each change, a write fails for a stranger's loss, and lands](bug-A63-write-fails-for-a-strangers-loss.md) | mended |
| A64 | [A client that is refused on purpose stalls a file's writers](bug-A64-refusals-on-purpose-stall-a-file.md) | mended |
| A70 | [After a loss, a job's harmless changes fail for a minute](bug-A70-refusals-outlast-an-eviction.md) | mended |
| A80 | [Two confined credentials together keep every deleted file](bug-A80-two-confined-credentials-keep-everything.md) | mended |
| A81 | [A purge passes over a confined node that hears nothing](bug-A81-a-purge-passes-over-a-deaf-node.md) | mended |
| A82 | [Renewals that waited through a takeover can count against a confined client](bug-A82-renewals-that-waited-count-against-a-client.md) | mended |
| A100 | [A job that has been told of a loss is refused again at its first removal](bug-A100-a-told-job-is-refused-again.md) | mended |
| A101 | [On a full store, a script's changes are refused with EIO](bug-A101-a-full-store-refuses-a-script-with-eio.md) | mended |
| A102 | [`sync` can miss stores through a mapping, on root's mount too](bug-A102-sync-misses-mapped-stores.md) | mended |
| A103 | [A shell's loop removes originals before their copies are safe](bug-A103-loop-removes-what-a-copier-names.md) | mended |
| A104 | [A task that is told of another's copy by a file or by their parent does not wait for it](bug-A104-tasks-that-signal-are-not-ordered.md) | mended |
| A105 | [The refused removal of a scratch file lets a later one destroy an original](bug-A105-scratch-file-uses-up-the-guard.md) | mended |
| A106 | [On RADOS, an exit handler waits for ever for an upload that `exit` has ended](bug-A106-exit-handler-waits-for-an-ended-upload.md) | mended |
| A107 | [On a full store, a buffered overwrite is given up with EIO](bug-A107-full-store-fails-an-overwrite-with-eio.md) | mended |
| A108 | [On RADOS, a program crashes if it exits just after its first large write](bug-A108-exit-while-librados-starts.md) | mended, unless a thread other than the main one exits |
| A109 | [An exit handler can run a stranger's program](bug-A109-exit-handler-runs-a-strangers-program.md) | mended |
| A110 | [The library loses its way if it was given relative paths](bug-A110-relative-paths-fail-the-library.md) | mended |
| A111 | [The exit helper outlives its program](bug-A111-exit-helper-outlives-its-program.md) | mended |
| A112 | [Two waits for locks that were given up wait for each other](bug-A112-given-up-waits-wait-for-each-other.md) | mended |
| A113 | [The exit helper is not found once a program's first thread has ended](bug-A113-exit-helper-is-not-found-without-the-first-thread.md) | mended |
| A114 | [Stores through a mapping count for a stranger's job, so `fsync` and a removal do not wait for them](bug-A114-stores-count-for-a-strangers-job.md) | mended |
| A115 | [A refused `stat` makes a script empty a safe file](bug-A115-a-refused-stat-makes-a-script-empty-a-file.md) | mended |
| A120 | [`rankfs up` hides a mount's loss from the next `down`](bug-A120-up-hides-a-loss-from-down.md) | mended |
| A121 | [New maps let a holder that no monitor hears take away a lock that is still trusted](bug-A121-new-maps-let-an-unheard-holder-evict.md) | mended |
| A122 | [Tasks that share a file lose their writes to another task's lost lock](bug-A122-tasks-lose-writes-to-anothers-lost-lock.md) | mended |
| A123 | [The simulator's judge of contents fails a read that is rightly refused to its job](bug-A123-the-judge-of-contents-knows-no-refused-read.md) | mended |
| A124 | [A lost truncation fails another job's reads for good](bug-A124-a-lost-truncation-fails-a-strangers-reads.md) | mended |
| A140 | [A killed job's writes are dropped where nobody else wrote](bug-A140-a-killed-jobs-records-are-dropped.md) | **partly mended** |
| A141 | [A stranger loses its writes to the lock of a job that wrote long before](bug-A141-a-stranger-loses-writes-to-an-old-writers-lock.md) | mended |
| A160 | [Writes that an eviction has lost are read back as the old bytes, with no error](bug-A160-lost-writes-read-back-as-old-bytes.md) | mended |
| A161 | [A job reads a file that it has closed without the writes that an eviction lost, and gets no error](bug-A161-a-job-reads-a-closed-file-without-its-writes.md) | mended |
| A210 | [Nothing tells an administrator that a node has lost something](bug-A210-nobody-is-told-of-a-nodes-loss.md) | mended |
| A211 | [An `msync` is lost to a neighbour's lost lock](bug-A211-msync-is-lost-to-a-neighbours-lock.md) | mended |
| A212 | [A seal costs an evicted writer its output, and the script removes its input](bug-A212-a-seal-costs-an-evicted-writer-its-output.md) | mended |
| A213 | [A commit that is refused for damage, at a program's exit, does not stop its script](bug-A213-a-refused-commit-at-an-exit-is-unheard.md) | mended |
| A220 | [`fallocate` grants ten times the size of the store](bug-A220-fallocate-promises-missing-room.md) | mended |
| A221 | [`rankfs_disconnect` gives EIO for an ENOSPC that was already reported](bug-A221-disconnect-gives-eio-for-a-full-store.md) | mended |
| A222 | [An eviction with no server fault loses the writes that were uploaded and not committed](bug-A222-eviction-loses-uploaded-bytes.md) | mended |
| A290 | [An import, and then `rsync --remove-source-files`, destroys the only copy](bug-A290-an-import-loses-the-only-copy.md) | mended |
| A291 | [A purge by time of access deletes files that are in use](bug-A291-a-purge-deletes-files-in-use.md) | mended |
| A300 | [A node that is cut off for a minute fails its jobs, though nobody wanted anything of it](bug-A300-a-minutes-outage-fails-jobs.md) | mended |
| A310 | [A program that fails on a full store waits at its exit for the room that its script would make](bug-A310-exit-waits-for-the-room-that-its-script-would-make.md) | mended |
| A311 | [A seal loses the bytes that are held for a full store](bug-A311-a-seal-loses-held-bytes.md) | mended |
| A312 | [A dead node's uploads keep the store full for ten minutes](bug-A312-dead-nodes-uploads-keep-the-store-full.md) | mended |
| A313 | [On a full store, stores through a mapping are lost once the buffers are full](bug-A313-stores-beyond-the-buffers-are-lost.md) | mended |
| A314 | [`rankfs_disconnect` loses the bytes that are held for a full store](bug-A314-disconnect-loses-held-bytes.md) | mended |
| A315 | [A change that a paused mount was about to send lands after its lock has gone](bug-A315-paused-mounts-change-outlasts-its-lock.md) | mended |
| A321 | [The health check for Slurm misses a mount, or resumes a node without it](bug-A321-slurms-check-resumes-a-broken-node.md) | mended |
| A322 | [Overlapping calls of `syncfs` succeed on a full store](bug-A322-syncfs-succeeds-on-a-full-store.md) | mended |
| A323 | [`syncfs` can succeed on a mount that has stopped or died](bug-A323-syncfs-succeeds-on-a-stopped-mount.md) | mended |
| A324 | [A mount that is killed during its unmount hangs every `sync` on the machine](bug-A324-a-killed-unmount-hangs-every-sync.md) | mended |
| A351 | [A script's steps lose their order if one runs in a process group of its own](bug-A351-steps-in-two-process-groups.md) | mended |
| A360 | [A second import replaces a file that was saved in rankfs](bug-A360-a-second-import-replaces-a-saved-file.md) | mended |
| A361 | [`rsync --size-only --remove-source-files` destroys the original of a file without contents](bug-A361-rsync-by-size-destroys-the-only-copy.md) | mended |
| A362 | [`tar -S` writes a corrupt archive of a sparse file](bug-A362-tar-writes-a-corrupt-archive-of-a-sparse-file.md) | mended |
| A420 | [Closely spaced stores that are held for a full store are lost to another node's write between them](bug-A420-held-close-stores-are-withdrawn.md) | mended |
| A421 | [A store that undoes a held one is lost](bug-A421-a-store-that-undoes-a-held-one-is-lost.md) | mended |
| A422 | [An exit or an unlock does not wait for a mapping's held stores](bug-A422-an-exit-does-not-wait-for-held-stores.md) | mended |
| A423 | [A write by io_uring waits for room, so `program; rm output` hangs](bug-A423-io-uring-waits-for-room.md) | mended |
| A520 | [A file that only a reader has shown to a client is purged while that uses it](bug-A520-a-file-shown-by-a-reader-is-purged.md) | mended |
| A570 | [`find --delete` removes an open FIFO and a listening socket](bug-A570-an-open-fifo-is-expired.md) | mended |
| A650 | [`find --delete` removes a file that a job opens just then](bug-A650-a-purge-takes-a-file-that-is-being-opened.md) | mended |
| A1000 | [What io_uring writes by a direct descriptor is not saved by its close](bug-A1000-a-rings-own-descriptor-saves-nothing.md) | mended |
| A1001 | [A linked `O_SYNC` append by io_uring is kept only in the mount's memory](bug-A1001-a-linked-append-is-kept-in-memory.md) | mended |
| A1010 | [On a full store, a killed job's lock passes on without what it wrote](bug-A1010-a-killed-holders-lock-passes-without-its-bytes.md) | mended |
| A1014 | [A job reads old bytes under its lock once its mount is aborted or killed](bug-A1014-a-job-reads-under-a-lost-lock.md) | mended, unless the keeper is killed with the mount |
| A1015 | [On a full store the library's unlock passes on nothing, and its bytes later cover the next holder's](bug-A1015-the-librarys-unlock-leaves-held-bytes.md) | mended |
| A1017 | [On a full store, any child of a lock's holder makes its unlock skip the held bytes](bug-A1017-a-childs-close-hides-held-bytes.md) | mended |
| A1031 | [A killed job's bytes show in the output of its untraced rerun](bug-A1031-an-untraced-truncation-records-no-cut.md) | mended |
| A1100 | [A drain takes an open `O_TMPFILE` file from its job](bug-A1100-a-drain-takes-an-open-tmpfile.md) | mended |
| A1101 | [An eviction takes an open file that has no name, and its node goes on](bug-A1101-an-eviction-takes-an-open-file.md) | mended |
| A1102 | [After a full store, a job that has gone overwrites its rerun's synced output](bug-A1102-held-bytes-cover-a-rerun.md) | mended |
| A1103 | [The last change of a killed library program, or of a killed mount, can be made after its job has gone](bug-A1103-a-killed-library-programs-change-lands-late.md) | mended for a mount whose keeper lives |
| A1104 | [A killed process's `close` is never run if its job has a directory open](bug-A1104-a-killed-workers-close-is-never-run.md) | mended |
| A1105 | [A seal passes over uncommitted bytes](bug-A1105-a-seal-passes-over-uncommitted-bytes.md) | mended |
| A1106 | [A killed job's bytes are dropped for a fault that is mended a moment later](bug-A1106-a-killed-jobs-bytes-go-with-a-fault.md) | mended |
| A1107 | [An unmount during an outage stops the freeing of deleted files](bug-A1107-an-unmount-in-an-outage-stops-freeing.md) | mended |
| A1108 | [An eviction takes a removed file that is held by `O_PATH`, and its node goes on](bug-A1108-an-eviction-takes-a-file-held-by-its-path.md) | mended |
| A1300 | [The health check runs a whole job array again](bug-A1300-the-health-check-reruns-a-whole-array.md) | mended |
| A1302 | [The health check misses a mount that SIGTERM has detached](bug-A1302-the-health-check-misses-a-detached-mount.md) | mended |
| A1304 | [An age with a comma is misread](bug-A1304-an-age-with-a-comma-is-misread.md) | mended |
| A1305 | [A second import leaves old times of access](bug-A1305-a-second-import-leaves-old-access-times.md) | mended |
| A1306 | [A purge takes what a listing has just imported](bug-A1306-a-listing-backdates-ctimes.md) | mended |
| A1307 | [A second import replaces a file that a job has open](bug-A1307-an-import-replaces-an-open-file.md) | mended |
| A1309 | [`rankfs find . --delete` purges the whole file system](bug-A1309-find-dot-purges-everything.md) | mended |
| A1320 | [A purge takes a file whose reader's note was never stored](bug-A1320-a-purge-misses-a-dead-nodes-reads.md) | mended |
| A1321 | [A purge takes files whose reads move no time of access](bug-A1321-a-purge-misses-reads-that-move-no-time.md) | mended |
| A1328 | [A purge takes a file that is held only by `O_PATH` or a bind mount](bug-A1328-a-purge-takes-a-file-that-is-only-bound.md) | closed: the rest is no wrong answer |
| A1330 | [Making a file smaller in a full quota empties it](bug-A1330-shrinking-a-file-in-a-full-quota-empties-it.md) | mended |
| A1400 | [A purge deletes files that a confined or squashed mount is reading](bug-A1400-a-purge-takes-what-a-limited-mount-reads.md) | mended |
| A1700 | [A census overlooks a held file beside open directories](bug-A1700-a-census-overlooks-a-held-file.md) | mended |
| A1701 | [A purge takes a file that was just read through an overlay](bug-A1701-a-read-through-an-overlay-leaves-no-trace.md) | mended |
| A1708 | [The helper's rename of a bound entry replaces a synced file](bug-A1708-the-helpers-rename-reaches-a-rank.md) | mended |
| A1806 | [A loss of power takes synced files from a local store on ext4 without a journal](bug-A1806-a-loss-of-power-takes-a-new-object.md) | mended |
| A1808 | [The backup after a repair frees the live blocks of a rank that has come and gone](bug-A1808-a-slow-backup-frees-live-blocks.md) | mended |
| A2155 | [A new local store on ext4 without a journal does not outlast a loss of power](bug-A2155-a-new-stores-folders-are-not-synced.md) | mended |
| A2160 | [After a repair, a purge forgets that clients have gone](bug-A2160-a-repair-forgets-that-clients-have-gone.md) | mended |
| A2200 | [A mount that starts on a busy node is slow for good](bug-A2200-a-slow-start-makes-a-mount-slow-for-good.md) | mended |
| A2360 | [Under Slurm 23.02 or later, no finished job is run again](bug-A2360-a-newer-slurm-reruns-no-finished-job.md) | mended |
| A2361 | [A relative path removes another tree](bug-A2361-a-relative-path-removes-another-tree.md) | mended |
| A2362 | [A purge takes what has just arrived](bug-A2362-a-purge-takes-what-has-just-arrived.md) | mended |
| A2363 | [Removing a backup's snapshot spoils the backup](bug-A2363-removing-a-snapshot-spoils-a-backup.md) | mended |
| A2364 | [A backup goes into its own file system](bug-A2364-a-backup-goes-into-its-own-file-system.md) | mended |
| A2365 | [A backup keeps a closed directory open](bug-A2365-a-backup-keeps-a-closed-directory-open.md) | mended |
| A2366 | [A restore erases later work](bug-A2366-a-restore-erases-later-work.md) | mended |
| A2367 | [A limit misses its job](bug-A2367-a-limit-misses-its-job.md) | mended |
| A2368 | [Typed forms are misread or refused](bug-A2368-forms-are-misread-or-refused.md) | mended |
| A2369 | [A remount from fstab is refused](bug-A2369-a-remount-is-refused.md) | mended |
| A2370 | [`F_GETLK` blames a stranger](bug-A2370-getlk-blames-a-stranger.md) | mended |
| A2371 | [`pin` leaves files with two names behind](bug-A2371-pin-leaves-linked-files.md) | mended |
| A2372 | [Every node's `updatedb` walks the mount](bug-A2372-updatedb-walks-the-mount.md) | mended |
| A2373 | [A second import undoes users' changes](bug-A2373-a-second-import-undoes-users-changes.md) | mended, but for what a killed run had not noted |
| A2374 | [`up --store rados` cannot mount with Debian 13's Ceph](bug-A2374-up-fails-on-debian-13s-ceph.md) | mended |
| A2375 | [Under Slurm 24.11, a node that has been resumed is not drained again](bug-A2375-a-resumed-node-is-not-drained-again.md) | mended |
| A2462 | [A keeper that is killed while it drops pages never ends](bug-A2462-a-killed-keeper-stays.md) | mended, before any release had it |
| A2463 | [Before Linux 6.18, a killed mount that is the last in its namespace never ends](bug-A2463-a-mount-that-is-last-in-its-namespace-stays.md) | mended |
| A2563 | [An opening that is older than a log's lease overwrites its buffered lines](bug-A2563-an-older-opening-overwrites-buffered-lines.md) | mended |
| A2660 | [A backup has no contents](bug-A2660-a-backup-has-no-contents.md) | mended |
| A2661 | [Faults in the first backups with contents](bug-A2661-faults-in-the-first-backups-with-contents.md) | mended |
| A2662 | [A repair gives up what a backup has](bug-A2662-a-repair-gives-up-what-a-backup-has.md) | mended |
| A2780 | [A repair gives up the files that a backup had left out](bug-A2780-a-repair-gives-up-what-was-left-out.md) | mended |
| A2781 | [A repair gives up a snapshot's contents, which a backup has](bug-A2781-a-repair-gives-up-a-snapshots-contents.md) | mended |
| A2782 | [A repair ignores every pack of an incomplete backup](bug-A2782-a-repair-ignores-an-incomplete-backups-packs.md) | mended |
| A2783 | [Two restores onto empty pools give the same names](bug-A2783-two-restores-give-the-same-names.md) | mended |
| A2785 | [Two backups ask for the same snapshot](bug-A2785-two-backups-ask-for-one-snapshot.md) | mended |
| A2786 | [A lower `--keep` trusts a damaged folder](bug-A2786-a-lower-keep-trusts-a-damaged-folder.md) | mended |
| A3000 | [A handover loses a log's last line](bug-A3000-a-handover-loses-a-logs-line.md) | mended |
| A3001 | [A silent reader loses a healthy job's log line](bug-A3001-a-silent-follower-loses-a-logs-line.md) | mended |
| A3002 | [A silent rack loses healthy nodes' log lines](bug-A3002-a-silent-rack-loses-a-logs-line.md) | mended |
| A3003 | [A second writer's first write hides a log's lines](bug-A3003-a-write-in-place-hides-a-logs-lines.md) | mended |
| A3004 | [A second writer overwrites a paused node's log line](bug-A3004-a-second-writer-overwrites-a-paused-logs-line.md) | mended |
| A3005 | [A live job's log lines are dropped, and a killed job's follow its rerun's](bug-A3005-a-live-jobs-log-lines-are-dropped.md) | mended |
| A3050 | [A job that exits with 0 beside a thread in `close` leaves its output short](bug-A3050-a-clean-exit-counts-as-a-kill.md) | mended |
| A3051 | [`done` comes before the output of a step that a signal has ended](bug-A3051-done-comes-before-a-killed-steps-output.md) | mended, but for [A3061](bug-A3061-a-script-that-looks-like-a-scheduler.md) |
| A3052 | [A killed sibling makes a living process lose a synced append](bug-A3052-a-killed-sibling-loses-a-live-append.md) | mended |
| A3053 | [An error that the program never had ends its exit's wait for room](bug-A3053-anothers-error-ends-a-wait-for-room.md) | mended |
| A3054 | [On a full store, `rankfs_disconnect` frees a lock before its bytes have landed](bug-A3054-a-disconnect-frees-its-lock-early.md) | mended |
| A3055 | [Replacing a mount drops the bytes that it holds for damage](bug-A3055-a-replacement-drops-held-bytes.md) | mended |
| A3056 | [A killed job leaves a torn record in a log](bug-A3056-a-killed-append-is-torn.md) | mended |
| A3057 | [A killed job's write undoes its rerun's mode and time](bug-A3057-a-late-write-undoes-its-reruns-attributes.md) | mended from level 3 on |
| A3059 | [An unlock keeps back what a child wrote before the lock was taken](bug-A3059-an-unlock-keeps-back-a-childs-writes.md) | mended |
| A3060 | [A `close` overtakes a write by io_uring](bug-A3060-a-close-overtakes-an-io-uring-write.md) | mended |
| A3061 | [`done` can pass a killed step whose script looks like a scheduler](bug-A3061-a-script-that-looks-like-a-scheduler.md) | open |
| A3062 | [A step that waits for a killed one holds up strangers behind the kernel's locks](bug-A3062-a-step-that-waits-holds-up-strangers.md) | open |
| A3103 | [Stores are dropped, and `close` and the unlock succeed](bug-A3103-a-write-back-fails-in-silence.md) | mended |
| A3104 | [A write that the local disk drops loses synced stores](bug-A3104-a-failed-local-disk-loses-synced-stores.md) | mended |
| A3109 | [A keeper that cannot fork leaves old pages](bug-A3109-a-keeper-that-cannot-fork-leaves-old-pages.md) | mended |
| A3111 | [On a full store, a job exits ahead of its held stores](bug-A3111-a-job-exits-ahead-of-its-held-stores.md) | mended |
| A3112 | [A direct write by io_uring lands in the wrong place](bug-A3112-a-rings-write-lands-in-the-wrong-place.md) | mended |
| A3114 | [A replacement of a mount loses another node's synced store](bug-A3114-a-replacement-loses-a-synced-store.md) | mended |
| A3117 | [A job that is being looked at exits ahead of its stores](bug-A3117-a-watched-job-exits-ahead-of-its-stores.md) | mended |
| A3118 | [A killed job's stores land on its rerun's, if its exit has not waited for them](bug-A3118-a-killed-jobs-stores-land-on-its-reruns.md) | open |
| A3300 | [`fs rm -r` empties a directory that a user has moved to safety](bug-A3300-fs-rm-follows-a-moved-directory.md) | mended |
| A3301 | [`fs mv` replaces a link that it has refused to follow](bug-A3301-fs-mv-replaces-a-refused-link.md) | mended |
| A3302 | [An import replaces files in a directory that a user has moved away](bug-A3302-import-follows-a-moved-directory.md) | mended |
| A3303 | [An import replaces an open file that a listing has brought](bug-A3303-import-replaces-an-open-listed-file.md) | mended |
| A3304 | [`fs mv` overwrites what it has just moved](bug-A3304-fs-mv-overwrites-what-it-has-moved.md) | mended |
| A3306 | [A purge takes a user's numeric name for another's id](bug-A3306-a-numeric-name-is-taken-for-a-uid.md) | mended |
| A3309 | [An import brings back removed names after a run at which the source lacked them](bug-A3309-import-brings-back-removed-names.md) | mended |
| A3313 | [A purge from a machine whose clock is ahead takes every file](bug-A3313-a-fast-clock-purges-every-file.md) | mended |
| A3314 | [A machine whose clock is behind gets fresh files purged](bug-A3314-a-slow-clock-gets-fresh-files-purged.md) | mended |
| A3419 | [A killed job's write can land on its killed rerun's, if that had the file open](bug-A3419-a-killed-rerun-that-had-the-file-open.md) | open |
| A3436 | [On a full store some calls cannot be killed, and a killed job's locks stay](bug-A3436-a-full-store-keeps-killed-jobs.md) | open |
| A3439 | [A removal passes a killed step, so its input and its output can both be lost](bug-A3439-a-removal-passes-a-killed-step.md) | open |
| A3440 | [A killed task holds up the tasks that run beside it](bug-A3440-a-killed-task-holds-up-its-siblings.md) | open |
| A3441 | [A scheduler's unlock waits for the ranks at which its tasks have written](bug-A3441-a-schedulers-unlock-waits-for-its-tasks.md) | open |
| A3444 | [A long append that a full store holds can land after a rerun's](bug-A3444-a-cut-append-is-held-past-a-rerun.md) | open |

### B. Contents, and the kernel's cache
| | Bug | State |
|---|---|---|
| B1 | [One failed direct or asynchronous write truncates the file](bug-B1-a-failed-write-truncates.md) | mended |
| B2 | [One dirty mapped byte undoes other nodes' bytes in its page](bug-B2-write-back-commits-whole-pages.md) | mended |
| B3 | [An unlock leaves stores through a mapping behind](bug-B3-unlock-leaves-mapped-pages-behind.md) | mended |
| B4 | [A mapped page's write-back undoes a write to its other bytes](bug-B4-a-mapped-page-undoes-a-write.md) | mended |
| B5 | [Appends by `RWF_APPEND` overwrite each other](bug-B5-append-by-flag-overwrites.md) | a limit of FUSE |
| B6 | [Reads that follow a growing log show zeros](bug-B6-a-growing-log-reads-as-zeros.md) | a limit of FUSE |
| B7 | [An append that a full store refused reads as zeros](bug-B7-a-refused-append-reads-as-zeros.md) | mended |
| B8 | [A read beside a truncation shows zeros](bug-B8-a-read-beside-a-truncation-shows-zeros.md) | closed: the rest is no wrong answer |
| B9 | [After a write at the end, another node's bytes before it read as zeros](bug-B9-a-write-at-the-end-hides-bytes.md) | mended |
| B10 | [Contents change under the same size, mtime and ctime](bug-B10-contents-change-and-times-do-not.md) | mended |
| B11 | [Appends are torn and misread if `fcntl` has set `O_APPEND`](bug-B11-append-set-by-fcntl.md) | mended |
| B12 | [Appends of under 1 MiB are torn](bug-B12-long-appends-are-torn.md) | partly mended |
| B13 | [Once a mount has been moved, its reads have wrong lengths](bug-B13-a-moved-mount-reads-wrong-lengths.md) | mended, but for a file that is only mapped, on a detached mount |
| B14 | [An evicted job reads old bytes under the lock that it lost](bug-B14-evicted-job-reads-old-bytes-under-its-lock.md) | mended |
| B15 | [An asynchronous read misses its own mount's append](bug-B15-an-asynchronous-read-misses-an-append.md) | mended |
| B16 | [A write with `RWF_NOAPPEND` lands at the end](bug-B16-noappend-lands-at-the-end.md) | mended |
| B17 | [A mapped store undoes a later `utime`](bug-B17-a-mapped-store-undoes-utime.md) | mended |
| B18 | [`RENAME_EXCHANGE` publishes an empty file](bug-B18-exchange-publishes-an-empty-file.md) | mended |
| B19 | [On an evicted mount, `fstat` of a purged file shows old attributes](bug-B19-fstat-of-a-lost-file.md) | mended |
| B20 | [`chattr` deadlocks with the mount's helper](bug-B20-chattr-deadlocks.md) | mended |
| B21 | [A `read` into a shared mapping is lost if its pages are dropped meanwhile](bug-B21-a-read-into-a-mapping-is-lost.md) | partly mended |
| B22 | [An asynchronous reader stops at the old end of a file](bug-B22-asynchronous-followers-stop.md) | mended |
| B23 | [A mount that cannot see its callers refuses their truncations](bug-B23-unseen-truncations-are-refused.md) | mended |
| B24 | [A store of the value that a stale page already has is lost](bug-B24-a-store-of-a-stale-value-is-lost.md) | partly mended |
| B25 | [A mapped page's write-back turns another node's append into zeros](bug-B25-the-kernel-zeroes-a-pages-tail.md) | mended |
| B26 | [A seek to the end finds an old size](bug-B26-a-seek-finds-an-old-size.md) | mended |
| B27 | [`tail` cuts a shared log's last line](bug-B27-tail-cuts-a-shared-log.md) | mended |
| B28 | [A stopped helper hangs opens](bug-B28-a-stopped-helper.md) | mended |
| B29 | [A mount that is killed while it drops a page or a name never exits](bug-B29-a-killed-mount-stays.md) | partly mended |
| B30 | [A killed job with dirty mapped pages stays while its rank is down](bug-B30-a-job-with-dirty-pages-stays.md) | **open, with a proof for a file that has several mappers and a failed attempt for one that has one** |
| B31 | [`statfs` ends following, unseen callers wait, and followers undo a `taskset`](bug-B31-three-defects-of-followers.md) | mended |
| B32 | [A read into a mapping is lost if that has moved, or another user opened it](bug-B32-the-mount-overlooks-a-mapping.md) | mended |
| B33 | [On a mount that cannot see its callers, a failed write can still truncate the file](bug-B33-an-old-look-lets-a-write-truncate.md) | mended |
| B34 | [Stored zeros are lost once a file has an earlier size again](bug-B34-zeros-are-lost-at-an-earlier-size.md) | mended |
| B35 | [Renaming a file that was filled through a mapping takes minutes](bug-B35-renaming-a-mapped-file-takes-minutes.md) | **partly mended** |
| B36 | [A write that a full store refused fails readers after room is back](bug-B36-a-refused-write-fails-readers-for-long.md) | mended |
| B40 | [On a full store, a write vanishes from its own mount before its writer is told](bug-B40-a-refused-write-vanishes-before-its-error.md) | mended |
| B41 | [An append that ends early is held back, and outlives a truncation](bug-B41-a-short-append-is-held-back.md) | mended |
| B42 | [Stores through a mapping land after a later `rename`, `link` or `chmod`](bug-B42-mapped-stores-come-after-a-rename.md) | mended |
| B43 | [Storing the bytes that a file already has leaves its mtime](bug-B43-same-bytes-leave-the-time.md) | mended |
| B44 | [An `O_DIRECT` read from another file system into a shared mapping can be lost](bug-B44-a-direct-read-from-elsewhere-is-lost.md) | partly mended |
| B45 | [`read` and `write` give EFAULT for memory that cannot be pinned](bug-B45-memory-that-cannot-be-pinned.md) | a limit of FUSE |
| B46 | [Appends by io_uring are not in their file after `fsync`](bug-B46-appends-by-io-uring-are-held-back.md) | mended |
| B47 | [Zeros that are stored over a write beyond an earlier end are lost](bug-B47-stored-zeros-are-lost.md) | mended |
| B60 | [On a full store, readers of a shared log get EIO](bug-B60-a-full-store-fails-reads-with-eio.md) | mended |
| B61 | [On a mount that cannot see its callers, emptying a busy log gives EINVAL](bug-B61-an-unseen-truncation-beside-a-writer.md) | mended |
| B62 | [A store at the new end of a file is lost if the helper is late](bug-B62-a-late-helper-loses-stores.md) | mended |
| B63 | [The helper overlooks a lease, and breaks it](bug-B63-the-helper-overlooks-a-lease.md) | partly mended |
| B64 | [Stored zeros are lost because a job that computes seems to be truncating still](bug-B64-a-busy-job-seems-to-be-truncating.md) | mended |
| B65 | [While rank 0 is down, a store to another rank's file is lost](bug-B65-the-helper-waits-for-another-rank.md) | mended |
| B66 | [A detached mount loses stores at a file's new end](bug-B66-a-detached-mount-loses-stores.md) | mended |
| B67 | [Bytes that a `read` has shown cannot be sent or stored to](bug-B67-a-read-shows-bytes-beyond-the-kernels-size.md) | mended |
| B68 | [Mapping as much of a file as `fstat` shows gives SIGBUS](bug-B68-mapping-the-size-of-fstat-gives-sigbus.md) | mended |
| B69 | [A write-back lands after an `open` has emptied its file](bug-B69-a-write-back-lands-after-o-trunc.md) | mended |
| B70 | [`fallocate` or a write beyond the end turns another node's bytes into zeros](bug-B70-lengthening-zeroes-anothers-bytes.md) | mended |
| B71 | [A write through the cache is undone by a store to another byte](bug-B71-a-cached-write-is-undone.md) | mended |
| B72 | [A file's first store, beside an `open`, turns another node's bytes into zeros](bug-B72-a-first-store-zeroes-anothers-bytes.md) | mended |
| B73 | [A write through the cache hides another node's bytes from a mapping](bug-B73-a-cached-write-hides-anothers-bytes.md) | mended |
| B74 | [An append through the cache hangs where it crosses the end of a page](bug-B74-a-cached-append-hangs.md) | mended |
| B75 | [After `fstat` of a file that has grown, the kernel keeps its old owner](bug-B75-fstat-leaves-the-old-owner.md) | mended |
| B76 | [A store just after an `open` has emptied the file is thrown away](bug-B76-new-stores-are-thrown-away.md) | mended |
| B77 | [After an append beside an `open` with `O_TRUNC`, `sendfile` finds the file empty](bug-B77-sendfile-after-o-trunc-finds-nothing.md) | mended |
| B78 | [A follower's `read` waits while a neighbour computes](bug-B78-a-follower-waits-for-a-neighbour.md) | mended |
| B79 | [A read by io_uring is written over a mapped file that it was not aimed at](bug-B79-a-read-overwrites-a-mapped-file.md) | mended |
| B80 | [A synced store is thrown away if its job lengthened a file that an `open` was emptying](bug-B80-a-lengthening-brings-old-pages-back.md) | mended |
| B81 | [Each lengthening of a mapped file waits a second, with no other writer](bug-B81-a-lengthening-waits-a-second.md) | mended |
| B82 | [An `open` with `O_TRUNC` cuts off what a neighbour has mapped since the truncation](bug-B82-the-kernel-empties-a-file-late.md) | mended |
| B86 | [A program's own look for capabilities lets a failed write truncate the file](bug-B86-a-look-for-capabilities-passes-for-a-truncation.md) | mended |
| B87 | [A program that merely has a ring tears its plain appends](bug-B87-a-program-with-a-ring-tears-its-appends.md) | mended |
| B88 | [The position after an append is not the end of the caller's record](bug-B88-the-position-after-an-append.md) | a limit of FUSE |
| B89 | [An append through the cache is also written over another node's](bug-B89-a-cached-append-is-written-twice.md) | mended |
| B90 | [`close` moves the mtime of a fragmented file](bug-B90-close-moves-the-mtime-of-a-fragmented-file.md) | mended |
| B91 | [The C library's `stat` misses a write that a full store has refused](bug-B91-the-librarys-stat-misses-a-refused-write.md) | mended |
| B240 | [Each job fetches its own copy of a file, and one user's locks hold up all opens](bug-B240-each-job-fetches-its-own-copy.md) | mended |
| B241 | [A truncation beside another node's dirty pages takes a second or more](bug-B241-a-truncation-lets-a-recall-lapse.md) | **partly mended** |
| B250 | [LMDB, and SQLite in WAL mode, lose commits between nodes](bug-B250-shared-memory-loses-commits.md) | a limit of FUSE |
| B251 | [A program that runs on another node is overwritten](bug-B251-a-running-program-is-overwritten.md) | mended |
| B252 | [A program can be started while another node has it open for writing](bug-B252-a-program-is-started-while-it-is-written.md) | mended |
| B310 | [A write that was refused can be read](bug-B310-a-refused-write-is-read.md) | a limit of FUSE |
| B370 | [A program that has ended, or a script, cannot be written](bug-B370-a-finished-program-cannot-be-written.md) | mended |
| B371 | [A readers' and writer's lock is taken for LMDB's](bug-B371-a-plain-lock-is-taken-for-lmdbs.md) | mended |
| B380 | [A read that waits in vain for a smaller size shows zeros](bug-B380-a-read-that-waits-in-vain-shows-zeros.md) | a limit of FUSE |
| B381 | [A read-only mount shows zeros beside truncations](bug-B381-a-read-only-mount-shows-zeros.md) | mended |
| B382 | [`munmap` returns before its stores can be seen](bug-B382-munmap-returns-before-its-stores-are-seen.md) | mended |
| B383 | [A seek to the end leaves zeros in the pages](bug-B383-a-seek-leaves-zeros-in-the-pages.md) | mended |
| B420 | [Held stores undo another node's truncation](bug-B420-held-stores-undo-a-truncation.md) | mended |
| B421 | [A refused write lands, if a mapping has made its page dirty](bug-B421-a-refused-write-over-a-dirty-page-lands.md) | mended |
| B422 | [An overwrite by io_uring at a file's old end gives EAGAIN for ever](bug-B422-io-uring-is-refused-for-ever.md) | mended |
| B423 | [A direct append by io_uring covers another node's, if its thread wakes for a moment](bug-B423-a-waking-thread-hides-io-uring.md) | mended |
| B480 | [A new file's last byte reads as zero](bug-B480-a-new-files-last-byte-reads-as-zero.md) | mended |
| B503 | [A lock waits for the rank of a file that its job only writes](bug-B503-a-lock-waits-for-a-logs-rank.md) | mended |
| B510 | [An append by flag is misplaced after another node's truncation](bug-B510-an-append-by-flag-after-a-truncation-overwrites.md) | mended |
| B1002 | [A linked `RWF_APPEND` write by io_uring overwrites another node's bytes](bug-B1002-a-linked-append-by-flag-overwrites.md) | mended |
| B1011 | [Before Linux 6.16, an unlock does not pass on stores that were unmapped first](bug-B1011-an-unlock-skips-unmapped-stores.md) | mended |
| B1012 | [An unlock skips the stores of a program whose first thread has ended](bug-B1012-an-unlock-skips-a-program-without-its-first-thread.md) | mended |
| B1013 | [On a mount that cannot see its callers, an unlock skips a child of another user](bug-B1013-an-unseen-unlock-skips-another-user.md) | mended |
| B1018 | [Root's grant does not renew the files of its child of another user](bug-B1018-roots-grant-skips-another-users-files.md) | mended |
| B1020 | [Lost writes are still read on the writer's node](bug-B1020-lost-writes-are-still-read.md) | mended |
| B1021 | [io_uring's overwrite gives EAGAIN on one node, beside a `stat`](bug-B1021-a-rings-overwrite-is-refused-beside-a-stat.md) | mended |
| B1022 | [`posix_fadvise(WILLNEED)` on a write-only descriptor hangs for 40 s](bug-B1022-advice-on-a-writer-hangs.md) | mended |
| B1024 | [Stores through a mapping are not seen within 5 s](bug-B1024-stores-are-not-seen-in-5-s.md) | mended |
| B1027 | [After a killed synchronous write, the node's next append overwrites synced bytes](bug-B1027-an-append-after-a-killed-write-overwrites.md) | mended |
| B1028 | [A killed job's punch or truncation leaves its own node old pages for good](bug-B1028-a-killed-jobs-punch-leaves-old-pages.md) | mended |
| B1029 | [After a takeover a confined mount reads old bytes, though the writer's `fsync` has returned](bug-B1029-a-confined-mount-keeps-old-pages.md) | mended |
| B1033 | [An untraced caller's plain write gives EINTR after another node's](bug-B1033-an-unknown-plain-write-is-refused.md) | mended |
| B1035 | [An append by `RWF_APPEND` overwrites lines after another node's truncation](bug-B1035-an-append-by-flag-overwrites-after-a-rotation.md) | mended |
| B1038 | [A confirmed change and a long append wait for each other, until the append is torn](bug-B1038-a-guard-and-a-recall-wait-for-each-other.md) | mended |
| B1039 | [Berkeley DB waits for minutes before it is refused](bug-B1039-berkeley-db-waits-minutes-for-its-refusal.md) | mended |
| B1040 | [Pages that were mapped stay beyond the bound while their file is open](bug-B1040-unmapped-pages-are-not-evicted.md) | mended |
| B1041 | [Small random calls beside a scan take a mount past its bound on memory](bug-B1041-a-mount-outgrows-its-memory.md) | mended |
| B1042 | [A daemon's stores through a mapping are not seen within 5 s](bug-B1042-a-daemons-stores-are-not-seen.md) | mended |
| B1331 | [Overwriting bytes that are not yet committed gets EDQUOT](bug-B1331-an-overwrite-of-fresh-bytes-gets-edquot.md) | mended |
| B1336 | [A limit holds back appends](bug-B1336-a-limit-holds-back-appends.md) | mended |
| B1600 | [Before Linux 6.16, a killed job's stores land on top of its rerun's](bug-B1600-a-killed-jobs-stores-cover-its-rerun.md) | mended |
| B1601 | [A read hangs for minutes beside two truncations](bug-B1601-a-read-hangs-beside-two-truncations.md) | mended |
| B1652 | [A grant does not renew a file that another user opened for the job](bug-B1652-a-grant-skips-another-users-opening.md) | mended |
| B2000 | [The simulator's judge of contents refuses an error that is promised](bug-B2000-the-judge-of-contents-does-not-know-held-bytes.md) | mended |
| B2001 | [Bytes are lost, a fault hangs, or stores stay unseen, if jobs use a bind and the mount's top is read-only or gone](bug-B2001-the-helper-cannot-reach-a-file-through-a-bind.md) | **partly mended** |
| B2002 | [A confirmed truncation is asked about hundreds of times beside another node's](bug-B2002-a-confirmed-truncation-is-asked-about-hundreds-of-times.md) | mended |
| B2003 | [An append from the file's own mapping hangs](bug-B2003-an-append-from-the-files-own-mapping-hangs.md) | mended |
| B2004 | [A killed helper is not replaced while one of its threads waits](bug-B2004-a-killed-helper-is-not-replaced.md) | mended |
| B2005 | [Thousands of confirmed changes of one file all but stop](bug-B2005-confirmed-changes-of-one-file-go-one-at-a-time.md) | mended |
| B2006 | [A short append from a mapping is seen 0.1 s late, even by its writer](bug-B2006-a-short-append-from-a-mapping-is-seen-late.md) | mended |
| B2007 | [A long append is slow in a process with thousands of mappings](bug-B2007-long-appends-are-slow-beside-many-mappings.md) | **open** |
| B2103 | [Half a program is started while its writer's node is silent](bug-B2103-half-a-program-is-started.md) | mended |
| B2105 | [A running program is overwritten though the monitors vouch for its node](bug-B2105-an-appellants-program-is-overwritten.md) | mended |
| B2106 | [A program that moves to another rank is started beside its live writer](bug-B2106-a-moved-program-forgets-its-writer.md) | mended |
| B2250 | [A running program that has moved is overwritten though the monitors vouch for its node](bug-B2250-an-appellants-moved-program-is-overwritten.md) | mended |
| B2420 | [A lease on the size stays at the old rank if the file moves as its pages are released](bug-B2420-a-size-lease-stays-behind-after-a-move.md) | mended |
| B2421 | [A program that nobody runs gives ETXTBSY, or keeps its writer waiting](bug-B2421-a-program-that-nobody-runs-is-busy.md) | mended |
| B2400 | [A large mapping runs the mount out of memory](bug-B2400-a-mapping-runs-the-mount-out-of-memory.md) | mended |
| B2401 | [A takeover drops a lone writer's pages](bug-B2401-a-takeover-drops-a-lone-writers-pages.md) | mended |
| B2402 | [`syncfs` does not wait for the pages that it has passed](bug-B2402-syncfs-does-not-wait-for-passed-pages.md) | mended |
| B2423 | [A silent node that has run thousands of programs holds up a writer of one that has ended](bug-B2423-a-rank-forgets-which-locks-are-idle.md) | mended |
| B2424 | [A script becomes half a program as it is started](bug-B2424-a-script-becomes-half-a-program-as-it-starts.md) | mended |
| B2443 | [Thousands of files that are open for reading and writing stall a mount](bug-B2443-many-open-files-stall-a-mount.md) | mended |
| B2540 | [Reading back the end of a growing file sleeps for 6.6 ms](bug-B2540-reading-back-a-growing-file-sleeps.md) | mended |
| B2541 | [Behind a slow link, `cat` of a busy log does not end](bug-B2541-cat-of-a-busy-log-never-ends.md) | mended |
| B2560 | [Each line of a job's log waits for its rank](bug-B2560-each-line-of-a-log-waits-for-its-rank.md) | open |
| B2561 | [A cold stream is read at a third of tmpfs's rate, and at a sixth with `O_RDWR`](bug-B2561-a-cold-stream-is-slow.md) | mended |
| B2701 | [A killed job's write to a mapped page lands after its lock has gone](bug-B2701-a-killed-write-lands-after-its-lock.md) | mended |
| B2800 | [A job that ends with many locks and thousands of files stalls its mount](bug-B2800-unlocks-beside-thousands-of-files.md) | partly mended |
| B3010 | [After a handover, a write passes a node's pages at once](bug-B3010-a-handover-lets-a-write-pass-pages.md) | mended |
| B3011 | [After a silent rack, healthy nodes show old pages](bug-B3011-a-silent-rack-leaves-old-pages.md) | mended |
| B3012 | [A recall lapses before it has left its rank](bug-B3012-a-recall-lapses-before-it-has-left.md) | mended |
| B3013 | [A node that has missed one recall is passed at once ever after](bug-B3013-a-node-stays-deaf-after-it-is-back.md) | mended |
| B3058 | [A synchronous write that was refused lands all the same, and so twice](bug-B3058-a-refused-synchronous-write-lands-twice.md) | mended |
| B3101 | [A read shows zeros when the helper cannot run](bug-B3101-a-read-shows-zeros-when-the-helper-fails.md) | partly mended |
| B3105 | [A stalled local disk stops the whole mount](bug-B3105-a-stalled-local-disk-stops-the-mount.md) | mended |
| B3106 | [A full local disk stops jobs that map nothing](bug-B3106-a-full-local-disk-stops-every-user.md) | mended |
| B3110 | [An append is torn when the mount lacks descriptors](bug-B3110-an-append-is-torn-when-the-mount-lacks-descriptors.md) | mended |
| B3113 | [A direct read by io_uring gives bytes past the end](bug-B3113-a-ring-reads-past-the-end.md) | mended |
| B3115 | [`copy_file_range` stops at an old end](bug-B3115-copy-file-range-stops-at-an-old-end.md) | partly mended |
| B3116 | [`sendfile` to a direct descriptor is refused](bug-B3116-sendfile-to-a-direct-descriptor-is-refused.md) | mended |
| B3412 | [A write is dated before other nodes could see it, so `make` keeps a stale output](bug-B3412-a-write-is-dated-before-it-shows.md) | open |
| B3418 | [An append of over 1 MiB is torn by another node's](bug-B3418-an-append-of-over-a-mebibyte-is-torn.md) | open |
| B3420 | [DuckDB loses commits if several nodes open one database in turn](bug-B3420-duckdb-loses-commits.md) | open |

### C. Names, locks and the C library
| | Bug | State |
|---|---|---|
| C1 | [Two nodes' renames of one file both succeed](bug-C1-two-renames-both-succeed.md) | mended |
| C2 | [A living directory lists as empty on one mount, for good](bug-C2-living-directory-is-dead.md) | mended |
| C3 | [`seekdir` skips names that nobody touched](bug-C3-seekdir-skips-names.md) | mended |
| C4 | [`open(O_CREAT)` gives ENOENT](bug-C4-open-with-o-creat-finds-nothing.md) | mended |
| C5 | [The library's `open(O_CREAT)` gives ENOENT](bug-C5-library-open-with-o-creat.md) | mended |
| C6 | [On one mount, `getcwd` gives ENOENT after a directory's rename](bug-C6-getcwd-fails-after-own-rename.md) | a limit of FUSE |
| C7 | [A stranger's killed `rmdir` breaks `getcwd` for root](bug-C7-killed-rmdir-breaks-getcwd.md) | mended |
| C8 | [Making a name in a removed directory gives ESTALE](bug-C8-estale-in-a-removed-directory.md) | mended |
| C9 | [Ctrl-C in a debugger fails a change that happens](bug-C9-debuggers-interrupt-fails-a-change.md) | mended |
| C10 | [The library's `stat` misses its own write](bug-C10-library-stat-misses-its-own-write.md) | mended |
| C11 | [The library's `close` takes away a capability that was set after the write](bug-C11-library-close-takes-a-capability.md) | mended |
| C12 | [A free byte cannot be locked if over 1,024 ranges end just before it](bug-C12-free-range-cannot-be-locked.md) | mended |
| C13 | [An `flock` is refused just after its holder's `close` has returned](bug-C13-closed-files-flock-is-still-held.md) | mended |
| C14 | [An `flock` on a directory does not exclude other mounts](bug-C14-directory-flock-is-local.md) | a limit of FUSE |
| C15 | [A legal rename fails after another node's move of an ancestor](bug-C15-rename-sees-an-old-ancestor.md) | a limit of FUSE |
| C16 | [A wait for a lock misses its signal](bug-C16-lock-wait-misses-its-signal.md) | mended |
| C17 | [Crossed record locks wait for ever](bug-C17-crossed-record-locks-wait-for-ever.md) | mended |
| C18 | [`rankfs_readdir` hangs in a forked child](bug-C18-library-readdir-hangs-in-a-child.md) | mended |
| C19 | [`rankfs_open` spins in a removed directory](bug-C19-library-open-spins.md) | mended |
| C20 | [A waiter for a lock starves behind a busy worker](bug-C20-waiter-starves-behind-a-busy-worker.md) | mended |
| C21 | [A wait for a lock ignores signals while its rank is down](bug-C21-lock-wait-ignores-its-timeout.md) | mended |
| C22 | [A record lock outlives its process](bug-C22-record-lock-outlives-its-process.md) | mended |
| C23 | [A stranger's lost read lock fails the owner's writes](bug-C23-strangers-lost-lock-fails-the-owners-writes.md) | mended |
| C24 | [A process's own ranges give it ENOLCK](bug-C24-own-ranges-are-in-the-way.md) | mended |
| C25 | [A tree's own mount grants an `flock` that another mount holds](bug-C25-sealed-mount-ignores-others-flocks.md) | mended |
| C26 | [An `flock` outlasts its `close` for as long as its job's other files take](bug-C26-flock-outlasts-its-close.md) | mended |
| C30 | [`access` says yes to what an `open` refuses](bug-C30-access-allows-too-much.md) | mended |
| C31 | [A schedule that is turned off leaves one snapshot too many](bug-C31-schedule-leaves-one-snapshot-too-many.md) | mended |
| C32 | [A directory that another node has removed is still found, for a second after a rename](bug-C32-removed-directory-is-still-found.md) | mended |
| C33 | [`fchmod` is refused to an owner whom another node has just named](bug-C33-new-owner-cannot-fchmod.md) | a limit of FUSE |
| C34 | [The loser of a `RENAME_NOREPLACE` gets EEXIST, where a disk gives ENOENT](bug-C34-loser-of-a-rename-gets-eexist.md) | mended |
| C35 | [Two renames of one file still both succeed for callers that the mount cannot see](bug-C35-unseen-callers-both-win-a-rename.md) | mended |
| C36 | [`link` gives ENOENT for a file whose first write the kernel takes in late](bug-C36-late-write-spoils-a-link.md) | mended |
| C37 | [A confined mount loses an open directory that leaves its path](bug-C37-confined-mount-loses-a-moved-directory.md) | closed: the rest is no wrong answer |
| C38 | [A directory cannot be moved to a place over 4,096 levels deep](bug-C38-move-to-a-very-deep-place-fails.md) | closed: the rest is no wrong answer |
| C39 | [Without `default_permissions`, a new program's set-gid bit is judged by old attributes](bug-C39-set-gid-bit-by-old-attributes.md) | mended |
| C40 | [A user can move a stranger's directory in the kernel's tree](bug-C40-an-alias-moves-a-strangers-directory.md) | mended |
| C41 | [Unseen callers both win a rename where the helper cannot go](bug-C41-unseen-callers-both-win-out-of-reach.md) | mended |
| C42 | [A change by a directory's alias misses the directory](bug-C42-changes-of-an-alias-miss-its-directory.md) | mended |
| C50 | [A mount's lock calls stall for 14 s, under `healthy`](bug-C50-lock-calls-stall-together.md) | mended |
| C51 | [A record lock on a sealed file survives the `close` of a copied descriptor](bug-C51-sealed-record-lock-outlasts-a-close.md) | mended |
| C52 | [A drain waits for file locks for ever](bug-C52-drain-waits-for-file-locks.md) | mended |
| C53 | [Jobs that lock two directories in the same order wait for each other for ever](bug-C53-directories-locked-in-one-order-deadlock.md) | mended |
| C54 | [A job waits for a directory that another job wants to lock](bug-C54-stranger-waits-for-a-directorys-lock.md) | mended |
| C55 | [Locks that must not wait take 3 s each, when two nodes share a file](bug-C55-closes-and-refusals-wait-for-each-other.md) | mended |
| C56 | [A lock on a dead rank stops jobs that never used that rank](bug-C56-a-dead-ranks-lock-stops-other-jobs.md) | mended |
| C60 | [A file that another process has moved is taken for the second half of a rename](bug-C60-a-moved-file-is-taken-for-a-rename.md) | mended |
| C61 | [A directory that was opened with `O_PATH` during its rename seems to have gone](bug-C61-a-descriptor-of-a-renamed-directory-fails.md) | mended |
| C62 | [A watched file that is deleted is never freed, and its watcher is not told](bug-C62-no-event-for-a-deleted-file.md) | closed: the rest is no wrong answer |
| C63 | [On one mount, an open file seems deleted after its rename](bug-C63-an-open-file-seems-deleted.md) | a limit of FUSE |
| C64 | [An exchange of directories can give ESTALE while another node exchanges them too](bug-C64-an-exchange-gives-estale.md) | mended |
| C80 | [`mkdir` of a directory that another node has moved gives ESTALE](bug-C80-mkdir-of-a-moved-directory-gives-estale.md) | mended |
| C81 | [A path gives ESTALE if its last directory moves and one above gets a new mode or owner](bug-C81-two-reasons-to-walk-again.md) | mended |
| C82 | [A confined mount is refused a removed directory that it has open](bug-C82-confined-mount-loses-a-removed-directory.md) | mended |
| C83 | [A failed move is tried again in a slow second walk, and gives ESTALE](bug-C83-a-slow-second-walk-gives-estale.md) | mended |
| C84 | [An unlock waits for many seconds, to write back another job's stores](bug-C84-unlock-writes-back-a-strangers-stores.md) | partly mended |
| C85 | [Locks that must not wait take 3 s each, when threads on two nodes share a file](bug-C85-threads-locks-take-three-seconds.md) | mended |
| C86 | [`rankfs down` just after `up` fails with a wrong error, which hides a loss](bug-C86-down-just-after-up-gives-a-wrong-error.md) | mended |
| C91 | [A change by an alias whose directory has gone hits whatever has its name now](bug-C91-a-dead-alias-changes-a-strangers-file.md) | mended |
| C92 | [`link` is refused for a file that has a name, where the kernel would not walk again](bug-C92-links-are-refused-with-no-second-walk.md) | mended |
| C93 | [One eviction can stop a rank while it forgets tombstones](bug-C93-forgetting-tombstones-stops-a-rank.md) | mended |
| C94 | [A name can leave a directory before another rank's directory has counted it](bug-C94-directories-counts-disagree.md) | closed: the rest is no wrong answer |
| C95 | [`rmdir` gives ESTALE if its directory has just been moved there, and is then replaced](bug-C95-rmdir-of-a-moved-directory-gives-estale.md) | mended |
| C96 | [`access` refuses writing to an overlay that lies on a sealed tree](bug-C96-access-refuses-an-overlay-on-a-sealed-tree.md) | mended |
| C97 | [A rename by a caller that the mount cannot see can wait 10 s for its own lock](bug-C97-an-unseen-rename-waits-for-its-own-lock.md) | mended |
| C110 | [A wait for a lock that was given up gets another caller refused](bug-C110-a-wait-that-was-given-up-gets-another-refused.md) | mended |
| C111 | [A job that locks each file that it makes fills its mount's memory](bug-C111-locked-files-fill-a-mounts-memory.md) | mended |
| C112 | [Held-up changes that fill a credential's share wait for ever after a reconnection](bug-C112-held-up-changes-keep-their-retries-out.md) | mended |
| C150 | [A rename of a name to itself can give EBUSY](bug-C150-rename-to-its-own-name-gives-ebusy.md) | mended |
| C151 | [A rename between two links of one file can give EACCES](bug-C151-rename-between-links-is-refused.md) | mended |
| C152 | [`RENAME_NOREPLACE` can give ENOENT for what another node has just moved](bug-C152-rename-of-what-has-just-moved.md) | mended |
| C160 | [A slow walk through two directories that have moved gives ESTALE](bug-C160-a-slow-walk-through-two-moves-gives-estale.md) | a limit of FUSE |
| C180 | [`getcwd` names a moved directory that its own node has removed](bug-C180-getcwd-names-a-removed-directory.md) | a limit of FUSE |
| C181 | [`listxattr` and `getxattr` give ESTALE in a removed working directory](bug-C181-xattrs-of-a-purged-directory.md) | closed: the rest is no wrong answer |
| C182 | [The library enters a closed directory, and `rankfs_mkdirs` gives ESTALE](bug-C182-library-working-directories.md) | mended |
| C183 | [`getcwd` goes on failing in a directory that has its name back](bug-C183-getcwd-fails-after-a-name-is-back.md) | mended |
| C184 | [While a node renames a directory, its old name still works there](bug-C184-an-old-name-works-during-a-rename.md) | mended |
| C185 | [A thread that polls slowly is taken to be on its second walk](bug-C185-a-slow-poller-has-no-second-walk.md) | mended |
| C186 | [Calls that the kernel answers alone still find an old name](bug-C186-calls-with-no-request-find-an-old-name.md) | a limit of FUSE |
| C187 | [A move is not followed within a second of another](bug-C187-a-move-is-not-followed-soon-after-another.md) | mended |
| C200 | [When clocks differ by seconds, changes move neither mtime nor ctime](bug-C200-times-stand-still-when-clocks-differ.md) | mended |
| C201 | [A write leaves an mtime that lies in the future](bug-C201-a-write-keeps-a-future-mtime.md) | mended |
| C202 | [Three errors of the C library differ from Linux's](bug-C202-three-errors-of-the-library.md) | mended |
| C282 | [Inode numbers collide in programs that keep them as doubles](bug-C282-inode-numbers-collide-as-doubles.md) | mended |
| C290 | [Copies fill a file's holes, and the store](bug-C290-copies-fill-holes.md) | mended |
| C332 | [Clients that only read use up a rank's inode numbers](bug-C332-readers-use-up-inode-numbers.md) | mended |
| C360 | [An opening that reads nothing moves the time of access](bug-C360-an-opening-that-reads-nothing-moves-the-atime.md) | **mended, but for a limit** |
| C420 | [A snapshot's program and the present file give each other ETXTBSY](bug-C420-a-snapshots-program-is-busy.md) | mended |
| C440 | [A stranger's `chmod` of a name that has gone gives EPERM](bug-C440-a-stranger-is-refused-at-an-old-name.md) | mended |
| C450 | [A read moves no time of access, if another node has just set that back](bug-C450-a-second-read-moves-no-atime.md) | mended |
| C500 | [A walk that begins with no request sees old directories for good](bug-C500-a-walk-begins-with-no-request.md) | mended |
| C502 | [A walk waits for the recall of thousands of names](bug-C502-a-walk-waits-for-many-recalls.md) | mended |
| C540 | [A file that gets its first name in an overlay cannot be read](bug-C540-a-file-named-in-an-overlay-cannot-be-read.md) | mended |
| C580 | [A lock that was given up refuses another, once its file has moved](bug-C580-a-kept-lock-refuses-after-a-move.md) | mended |
| C581 | [Containers are refused what a local disk allows](bug-C581-containers-are-refused.md) | mended |
| C640 | [A limited job's renames hold up the other jobs on its node](bug-C640-a-limited-jobs-renames-hold-up-others.md) | partly mended |
| C641 | [Renames that fail in their walk escape a limit](bug-C641-failing-renames-escape-a-limit.md) | mended |
| C651 | [Waiters for a lock lose their order while their rank is silent](bug-C651-waiters-lose-their-order.md) | **partly mended** |
| C1003 | [Reads under `.snap` use up a mount's descriptors, and other jobs then lose data](bug-C1003-snapshots-use-up-the-descriptors.md) | mended |
| C1004 | [A directory's `flock` excludes no other node if the mount may not trace its job](bug-C1004-an-untraced-job-locks-no-directory.md) | mended |
| C1005 | [Under another namespace's `/proc`, both nodes win a rename](bug-C1005-a-foreign-proc-shows-strangers.md) | mended |
| C1006 | [io_uring's calls lose their groups after a drop of privileges](bug-C1006-a-ring-goes-by-old-groups.md) | mended |
| C1007 | [A program of 32 bits gets a false EDEADLK from `F_OFD_SETLKW`](bug-C1007-a-false-deadlock-for-32-bits.md) | mended |
| C1008 | [Core files are empty without `default_permissions`](bug-C1008-core-files-are-empty.md) | mended |
| C1016 | [A file that the library has unlocked and closed stays locked for 45 s after its program](bug-C1016-a-closed-file-keeps-its-flock.md) | mended |
| C1019 | [`execve` with a close-on-exec descriptor hangs on Linux 6.1.170](bug-C1019-an-exec-waits-for-its-own-flush.md) | mended |
| C1023 | [`F_GETLK` shows bytes of a kept lock that were unlocked](bug-C1023-getlk-shows-kept-bytes.md) | mended |
| C1025 | [A job with an interval timer never hears of a deadlock](bug-C1025-a-timer-hides-a-deadlock.md) | mended |
| C1026 | [A waiter with an interval timer starves](bug-C1026-a-waiter-with-a-timer-starves.md) | mended |
| C1030 | [A cached `read` does not wait for a directory's `flock`](bug-C1030-a-cached-read-passes-a-directorys-lock.md) | a limit of FUSE |
| C1032 | [Untraced jobs wait for their neighbours' locks on directories, and deadlock](bug-C1032-untraced-jobs-wait-for-neighbours-locks.md) | mended |
| C1034 | [An untraced `ftruncate` gives EINVAL while another node resizes the file](bug-C1034-an-untraced-truncation-gives-einval.md) | mended |
| C1036 | [A move that waits for a silent storer holds up the readers of its other files](bug-C1036-a-move-behind-a-silent-storer-holds-up-readers.md) | mended |
| C1037 | [A rename that waits for a silent storer holds up its node's other renames](bug-C1037-a-rename-behind-a-silent-storer-holds-up-its-node.md) | mended |
| C1100 | [A library write that fails has landed in part](bug-C1100-a-refused-library-write-lands-in-part.md) | mended |
| C1101 | [A node keeps a stale cache after its deposits were replayed for it](bug-C1101-a-cut-off-node-keeps-a-stale-cache.md) | mended |
| C1332 | [A file leaves its quota when a second name is moved out](bug-C1332-a-second-name-takes-a-file-out-of-its-quota.md) | mended |
| C1335 | [`df -i` shows 100% in a tree that has no limit on files](bug-C1335-df-shows-no-inodes-in-a-full-tree.md) | mended |
| C1341 | [A second import makes a bound file give ESTALE](bug-C1341-an-import-makes-a-bound-file-stale.md) | mended |
| C1342 | [`tar --atime-preserve` moves the time of an old file with two names](bug-C1342-tar-cannot-restore-a-linked-files-atime.md) | mended |
| C1401 | [Crossed record locks wait for ever on a confined mount](bug-C1401-a-deadlock-is-never-found-on-a-confined-mount.md) | mended |
| C1402 | [On a squashed mount, `..` leads to the old parent](bug-C1402-a-squashed-mount-keeps-the-old-parent.md) | mended |
| C1413 | [In an overlay, a set-gid directory refuses those whom its list lets in](bug-C1413-an-overlay-forgets-groups-in-a-set-gid-directory.md) | mended |
| C1414 | [Sealing a tree breaks the containers that use it](bug-C1414-a-seal-breaks-running-containers.md) | mended |
| C1417 | [`cp -p` and `setfacl` give EIO in an overlay](bug-C1417-setting-a-list-in-an-overlay-gives-eio.md) | mended |
| C1418 | [An overlay's copy-up strips set-id bits and capabilities](bug-C1418-a-copy-up-strips-set-id-bits.md) | mended |
| C1419 | [A container loses a bound file's other hard link, or waits for its rank](bug-C1419-a-container-loses-a-files-other-name.md) | mended, but for a wrong refusal that guards against a loss |
| C1422 | [In a user's overlay, a member's write clears a set-gid bit that a disk keeps](bug-C1422-a-members-write-clears-an-idle-set-gid-bit.md) | mended |
| C1516 | [A program that has ended gives ETXTBSY, if its node is silent and a writer was refused before](bug-C1516-an-ended-program-gives-etxtbsy.md) | mended |
| C1517 | [A call from a C++ `thread_local`'s destructor aborts the program](bug-C1517-a-threads-destructor-aborts-the-program.md) | mended |
| C1518 | [On RADOS, a child that is forked during another thread's first write hangs](bug-C1518-a-child-forked-during-a-first-write-hangs.md) | mended |
| C1519 | [Under a read-only credential, the library gives EROFS for a name that exists](bug-C1519-erofs-for-a-name-that-exists.md) | mended |
| C1650 | [The library's unlock succeeds though another file's bytes stay held](bug-C1650-the-librarys-unlock-hides-held-bytes.md) | mended |
| C1651 | [A refused upgrade of an `flock` keeps the shared lock](bug-C1651-a-refused-upgrade-keeps-its-shared-lock.md) | mended |
| C1653 | [A task gets EDEADLK for a directory that only its parent has locked](bug-C1653-a-task-gets-a-false-edeadlk.md) | mended |
| C1703 | [With `metacopy`, an overlay's `open` clears set-id bits](bug-C1703-an-open-with-metacopy-clears-set-id-bits.md) | mended |
| C1704 | [An overlay's user is refused by the lower directory's mode](bug-C1704-an-overlays-user-is-refused-by-the-lower-directory.md) | mended |
| C1706 | [A file that is renamed twice in an overlay gives ESTALE for good](bug-C1706-a-file-renamed-twice-in-an-overlay-gives-estale.md) | mended |
| C1754 | [`open(O_TMPFILE)` gives ENOENT after a cut of 20 s](bug-C1754-a-tmpfile-is-purged-before-its-maker-hears.md) | mended |
| C1900 | [The C library aborts a program that is short of descriptors](bug-C1900-a-program-short-of-descriptors-is-aborted.md) | mended |
| C1905 | [The C library's threads take the program's signals, and a cancellation aborts it](bug-C1905-the-librarys-threads-take-signals.md) | mended |
| C1907 | [A call of the C library in a signal's handler aborts the program](bug-C1907-a-call-in-a-signals-handler-aborts.md) | mended |
| C2050 | [A seek finds a file's old end while the helper is late](bug-C2050-a-seek-finds-an-old-end.md) | mended |
| C2051 | [`df` ignores a quota while its rank is silent](bug-C2051-df-ignores-a-quota.md) | mended |
| C2054 | [`..` leads to the old parent when only a bind of the mount is left](bug-C2054-dot-dot-is-old-when-only-a-bind-is-left.md) | mended |
| C2055 | [A process with threads and many descriptors lists directories 70 times slower](bug-C2055-listings-are-slow-beside-many-descriptors.md) | mended |
| C2101 | [`open(O_CREAT)` gives ENOENT, though it has made its file](bug-C2101-a-creation-gives-enoent.md) | mended |
| C2201 | [A signal's handler that calls the C library hangs or aborts the program](bug-C2201-a-handler-meets-the-call-that-it-interrupted.md) | mended |
| C2202 | [In a forked child, the C library's threads take signals](bug-C2202-a-forked-childs-threads-take-signals.md) | mended |
| C2203 | [No signal ends the C library's wait for a lock](bug-C2203-no-signal-ends-the-librarys-wait-for-a-lock.md) | mended |
| C2252 | [Files that are exchanged in an overlay give ESTALE for good](bug-C2252-exchanged-files-in-an-overlay-give-estale.md) | mended |
| C2253 | [A new file in an overlay gives ESTALE for good, at a name that another has just left](bug-C2253-a-new-file-in-an-overlay-gives-estale.md) | mended |
| C2254 | [On a mount that may not trace, `..` is still old for a second after some ordinary calls](bug-C2254-dot-dot-is-old-after-an-untraced-look-up.md) | mended |
| C2321 | [A forbidden rename of a lent directory reports success](bug-C2321-a-forbidden-rename-succeeds.md) | mended |
| C2422 | [A lock costs as much as all of its user's open files, and one dead rank slows them all](bug-C2422-a-lock-costs-as-much-as-all-open-files.md) | mended |
| C2440 | [A mount can be exported, and its handles go stale](bug-C2440-a-mount-can-be-exported.md) | mended |
| C2441 | [Under Yama's strictest setting, `rm ../result` removes the wrong file](bug-C2441-under-yama-dot-dot-leads-to-the-old-parent.md) | mended |
| C2442 | [`..` is old if tracing is forbidden after the mount has started](bug-C2442-tracing-is-forbidden-after-the-start.md) | mended |
| C2342 | [On RADOS, a first write from within `exit`'s flush of stdio never ends](bug-C2342-a-first-write-from-exits-flush-hangs.md) | mended |
| C2445 | [A loop device cannot read from a mount in a private PID namespace](bug-C2445-a-loop-device-fails-in-a-pod.md) | mended |
| C2446 | [`..` is old if the mount cannot start its helper](bug-C2446-dot-dot-is-old-without-a-helper.md) | mended |
| C2542 | [A job's open directory slows each of its requests](bug-C2542-an-open-directory-slows-each-request.md) | mended |
| C2562 | [Each lock of a stride waits for the journal](bug-C2562-each-piece-of-a-stride-waits-for-the-journal.md) | mended |
| C2564 | [A log's buffered lines undo a time that another node has set since](bug-C2564-buffered-lines-undo-a-later-time.md) | mended |
| C2520 | [A busy directory's old mode lets a walk through](bug-C2520-an-old-mode-lets-a-walk-through.md) | mended |
| C2521 | [A busy directory's old mode refuses a walk](bug-C2521-an-old-mode-refuses-a-walk.md) | mended, for a mount that has `CAP_DAC_OVERRIDE` |
| C2681 | [A hidden group shows](bug-C2681-a-hidden-group-shows.md) | mended, but for mounts with `-o hide_groups` |
| C2683 | [A remount says "busy" though no file is open](bug-C2683-a-remount-is-busy.md) | mended |
| C2760 | [An old mode judges a busy file that is reached with no look-up](bug-C2760-an-old-mode-judges-a-file-with-no-look-up.md) | mended |
| C2840 | [A silent node that follows its own log holds a rerun up for two seconds](bug-C2840-a-followed-log-costs-two-seconds.md) | mended |
| C2841 | [`..` leads to the old parent for a second after a call that ends with a look-up](bug-C2841-dot-dot-is-old-after-a-look-up.md) | mended |
| C2842 | [A listing undoes a time of access that another node sets just after it](bug-C2842-a-listing-undoes-a-later-time.md) | open |
| C3020 | [A write that is queued on a slow link lands under the lock's next holder](bug-C3020-a-queued-write-lands-under-the-next-holder.md) | mended |
| C3021 | [A move or a takeover lets a newcomer pass a lock's whole queue](bug-C3021-a-newcomer-passes-a-locks-queue.md) | partly mended |
| C3022 | [A process that holds no lock gets EDEADLK in a takeover](bug-C3022-a-kept-lock-makes-a-false-deadlock.md) | mended |
| C3023 | [A `chmod` hides a program's use from other nodes](bug-C3023-a-chmod-hides-a-programs-use.md) | partly mended |
| C3200 | [`..` leads to the old parent on a busy node](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md) | mended |
| C3202 | [`..` of a directory that was moved and then removed is its old parent](bug-C3202-dot-dot-of-a-moved-and-removed-directory.md) | mended, but `..` gives ESTALE after a move and a removal |
| C3203 | [A moved directory with a bind or a lock gives ESTALE on a busy node](bug-C3203-a-moved-directory-with-a-bind-gives-estale.md) | mended, but for a rare ESTALE after a swap |
| C3208 | [One user's deep `chroot` blocks renamed files on its node](bug-C3208-a-deep-root-blocks-renamed-files.md) | mended |
| C3210 | [A `statx` from the kernel's memory shows old times, 1970 and two links](bug-C3210-statx-from-memory-shows-made-up-counts.md) | mended for a path, and open for a descriptor with `O_PATH` |
| C3216 | [A directory with a bind that takes its parent's name hangs its jobs](bug-C3216-a-directory-that-takes-its-parents-name-hangs.md) | mended |
| C3217 | [A pause for a move holds up the whole node](bug-C3217-a-pause-holds-up-bystanders.md) | mended |
| C3315 | [One job's files are dated out of order](bug-C3315-one-jobs-files-are-dated-by-two-clocks.md) | mended |
| C3322 | [A lock fails with E2BIG where many others have been released](bug-C3322-a-lock-fails-among-many-released-ones.md) | mended |
| C3414 | [`rankfs limit --job` does not bind a task of an array by its own number](bug-C3414-a-limit-misses-an-arrays-task.md) | open |
| C3421 | [A program of the C library that ends by `pthread_exit` stays for ever](bug-C3421-a-program-outlives-its-last-thread.md) | open |
| C3422 | [The C library overflows a small stack](bug-C3422-the-library-overflows-a-small-stack.md) | open |
| C3423 | [A wait for a lock goes on after a handler has jumped out of it](bug-C3423-a-lock-wait-outlives-a-jump.md) | open |
| C3424 | [A child that is forked during another thread's first connection hangs](bug-C3424-a-fork-during-the-first-connection.md) | open |
| C3425 | [A child that has its ancestor's process number hangs in the C library](bug-C3425-a-child-with-its-parents-number-hangs.md) | open |
| C3426 | [On RADOS, the C library aborts or hangs under a limit on address space](bug-C3426-a-limit-on-address-space-aborts-a-program.md) | open |
| C3437 | [A child that closes its inherited descriptors is aborted by the C library, or loses its own data](bug-C3437-a-childs-library-uses-a-closed-descriptor.md) | open |

### D. Sealed trees, imports and drains
| | Bug | State |
|---|---|---|
| D1 | [A seal misses a writer with over 16,384 files open](bug-D1-seal-misses-a-writer.md) | mended |
| D2 | [The owner of a tree's top destroys others' files in it](bug-D2-owner-of-a-top-removes-all.md) | mended |
| D3 | [A refused import lands in `/`, where anyone can list it](bug-D3-refused-import-in-the-root.md) | mended |
| D4 | [A removed tree vanishes under a job that entered it before the seal](bug-D4-tree-goes-from-under-a-job.md) | mended |
| D5 | [A removed tree vanishes under a mount of one of its directories](bug-D5-tree-goes-from-under-a-mount.md) | mended |
| D6 | [A seal shuts a confined credential out of its own path](bug-D6-seal-shuts-a-credential-out.md) | mended |
| D7 | [An ordinary user's seal takes the mount to 3.4 GiB](bug-D7-seal-fills-the-mount.md) | mended |
| D8 | [A reader, or `df`, keeps a drain going for ever](bug-D8-reader-keeps-a-drain-going.md) | mended |
| D9 | [While a drain waits, its heir frees no deleted file](bug-D9-waiting-drain-stops-freeing.md) | mended |
| D10 | [A removed tree is never freed, if a file was opened before the seal](bug-D10-removed-tree-stays.md) | mended |
| D11 | [A removed tree is never freed, if it left a confined mount's path first](bug-D11-tree-stays-for-a-confined-mount.md) | mended |
| D12 | [A stranger's empty `chown` fails every seal](bug-D12-empty-chown-fails-a-seal.md) | mended |
| D13 | [A sealed file waits for a dead rank that has only its neighbour](bug-D13-sealed-file-waits-for-a-neighbour.md) | mended |
| D14 | [`status` says healthy while a seal waits for a dead client](bug-D14-healthy-while-a-seal-waits.md) | mended |
| D15 | [A seal misses a writer that moves to an heir](bug-D15-seal-misses-a-writer-in-a-drain.md) | mended |
| D16 | [One job's stuck changes stop its user's other jobs](bug-D16-one-jobs-stuck-changes-stop-its-users-others.md) | partly mended. The rest has a proof |
| D17 | [Removing a spread tree takes dozens of transactions for each directory](bug-D17-a-spread-tree-takes-too-many-transactions.md) | mended |
| D18 | [A sealed file's link count and ctime stand still](bug-D18-a-sealed-files-link-count-stands-still.md) | closed: the rest is no wrong answer |
| D19 | [Before Linux 6.18, a deleted file is not freed if another node has looked at it](bug-D19-a-deleted-file-stays-on-an-older-kernel.md) | mended |
| D20 | [A sealed file's ctime differs between two reads](bug-D20-a-sealed-files-ctime-changes.md) | mended |
| D21 | [A removed tree is never freed, if an open file was renamed into it](bug-D21-removed-tree-stays-for-a-renamed-file.md) | mended |
| D450 | [One job's small files at a stalled rank hold up every change of its node](bug-D450-one-job-fills-the-deposits.md) | mended |
| D580 | [A drain does not end in time](bug-D580-a-drain-does-not-end-in-time.md) | mended |
| D1100 | [`du`, `find` and `check` miss changes that a rank still awaits](bug-D1100-scans-miss-awaited-changes.md) | mended |
| D1101 | [Readers on slow nodes stall a drain](bug-D1101-slow-readers-stall-a-drain.md) | mended |
| D1339 | [With a drain under way, a full store can never be emptied](bug-D1339-a-drain-keeps-a-full-store-full.md) | mended |
| D1340 | [While one rank is down, another frees no deleted file](bug-D1340-a-dead-rank-stops-anothers-freeing.md) | mended |
| D1514 | [A migration that waits stops its rank's imports, other migrations and the freeing of sealed trees](bug-D1514-a-waiting-migration-stops-other-work.md) | mended |
| D1515 | [A second pin leaves part of the tree on the first pin's rank](bug-D1515-a-second-pin-leaves-part-of-the-tree.md) | mended |
| D1753 | [A drain that has closed keeps a full store full](bug-D1753-a-closed-drain-keeps-a-full-store-full.md) | mended |
| D1756 | [A large file that a drain has half moved is not freed on a full store](bug-D1756-a-half-moved-file-keeps-a-full-store-full.md) | mended |
| D2162 | [Removing a sealed tree changes times of access in another](bug-D2162-a-sealed-trees-removal-changes-anothers-times.md) | mended |
| D3207 | [Removing a sealed tree strips a running container's binds](bug-D3207-removing-a-sealed-tree-strips-a-container.md) | mended |
| D3305 | [`seal --remove` takes a path that has two meanings](bug-D3305-seal-takes-an-ambiguous-path.md) | mended |

### E. A store that is old, foreign, damaged or full
| | Bug | State |
|---|---|---|
| E1 | [A successor serves a journal that is known to have gone back](bug-E1-journal-that-went-back-is-served.md) | mended |
| E2 | [A slightly older copy of the last segment is accepted](bug-E2-older-copy-of-the-last-segment.md) | mended. Since [524](524-the-bookmark-beside-the-append.md) the bookmark is written beside the append, with the frame, so the second trip and the empty object that are described here have gone |
| E3 | [An older manifest, put back with `rados put`, passes for the latest](bug-E3-older-manifest-by-rados-put.md) | mended |
| E4 | [With its manifest and marker lost, a rank is formatted anew](bug-E4-lost-manifest-formats-the-rank.md) | mended |
| E5 | [A lost rank map is made afresh](bug-E5-lost-rank-map-is-made-afresh.md) | mended |
| E6 | [A server or a mount of an earlier file system joins a new one](bug-E6-node-of-an-earlier-cluster-joins.md) | mended |
| E7 | [`abandon-tail` gives up many appends where it promises one](bug-E7-abandon-tail-gives-up-many-appends.md) | mended |
| E8 | [After `abandon-tail`, block ids are given again](bug-E8-ids-are-given-again-after-abandon-tail.md) | mended |
| E9 | [One job fills the store, and then nothing can be deleted](bug-E9-full-store-cannot-be-emptied.md) | mended |
| E10 | [Deleting small files from a full data pool frees nothing](bug-E10-deleted-small-files-stay.md) | mended |
| E11 | [An object that cannot be read hangs its readers](bug-E11-unreadable-objects-hang-their-readers.md) | mended |
| E12 | [Damage on another rank hangs a rename, and all renames on that mount](bug-E12-damage-on-another-rank-hangs-a-rename.md) | mended |
| E13 | [A replay that meets damage hangs its mount, and locks a directory](bug-E13-replay-that-meets-damage-hangs.md) | mended |
| E14 | [Thirty imports behind a damaged table stop the rank](bug-E14-imports-behind-a-damaged-table.md) | mended |
| E15 | [The loss of one small table gives EIO for every older file](bug-E15-one-small-table-takes-everything.md) | mended |
| E16 | [If the local store's folder vanishes for an instant, that is taken for damage](bug-E16-folder-that-blinks.md) | mended |
| E17 | [A tool's sweep of old drafts can empty a live segment](bug-E17-sweep-of-drafts-empties-a-segment.md) | mended |
| E18 | [`abandon-tail` undoes locks under living sessions](bug-E18-abandon-tail-undoes-locks.md) | mended |
| E19 | [An older rank map passes for the latest if no daemon remembers better](bug-E19-older-rank-map-passes-for-the-latest.md) | mended |
| E20 | [`check` passes a damaged store, and waits for ever on a stopped rank](bug-E20-check-misses-damage.md) | mended |
| E21 | [An unreadable fence stops its rank, and an older manifest is blamed on another object](bug-E21-two-harms-cost-too-much.md) | mended |
| E22 | [Running clients wait for ever after the rank map has gone back](bug-E22-clients-ignore-a-map-that-went-back.md) | mended |
| E23 | [Beside a snapshot, one `pin` fills the store for good](bug-E23-migration-fills-the-reserve.md) | mended |
| E24 | [A handover is recorded as a crash](bug-E24-handover-is-recorded-as-a-crash.md) | mended |
| E25 | [Some tables have no usable second copy of their keys](bug-E25-a-table-does-without-its-keys.md) | mended |
| E26 | [A full store judges a rename by the ranks in its handles](bug-E26-full-store-judges-a-rename-by-its-handles.md) | mended |
| E27 | [Below a directory whose counts are lost, a sound file gives EIO every 2 s](bug-E27-sound-files-fail-below-lost-counts.md) | mended |
| E30 | [Beside a backup, a full Ceph cannot be emptied](bug-E30-full-ceph-beside-a-backup.md) | mended |
| E31 | [A full store refuses to punch a hole](bug-E31-full-store-refuses-a-hole.md) | mended |
| E32 | [On a full Ceph, writes are refused for 20 s or more after a removal](bug-E32-room-comes-back-late.md) | mended |
| E33 | [A successor that has been overtaken can lower a fence](bug-E33-a-late-successor-lowers-a-fence.md) | mended |
| E34 | [A pack that lands after its rank has retired stays for ever](bug-E34-a-pack-outlives-its-rank.md) | mended |
| E35 | [The balancer misjudges a client that repeats a cycle of requests](bug-E35-the-balancer-misjudges-a-cycle.md) | mended |
| E36 | [Time in which the bookmark is silent counts as the clients' silence](bug-E36-a-silent-bookmark-counts-as-the-clients-silence.md) | mended |
| E37 | [After the rank map has gone back, running clients wait for a holder that never served](bug-E37-clients-wait-for-a-holder-that-never-served.md) | mended |
| E38 | [A quiet rank keeps the packs of deleted small files](bug-E38-a-quiet-rank-keeps-deleted-packs.md) | mended |
| E50 | [A full store refuses to make a name that exists](bug-E50-a-full-store-hides-that-a-name-exists.md) | mended |
| E260 | [No store survives an upgrade](bug-E260-no-store-survives-an-upgrade.md) | mended |
| E261 | [A mount with a useless Ceph key loses every large file](bug-E261-a-mount-with-a-useless-key.md) | mended |
| E262 | [A pool at its quota of objects is called healthy](bug-E262-a-quota-of-objects-is-called-healthy.md) | mended |
| E263 | [An erasure-coded metadata pool is accepted](bug-E263-an-erasure-coded-metadata-pool.md) | mended |
| E350 | [If `abandon-tail` fails once, the rank's deposits run without the records that they build on](bug-E350-abandoned-tail-keeps-its-deposits.md) | mended |
| E352 | [`rankfs check` misses damaged deposits](bug-E352-check-misses-damaged-deposits.md) | mended |
| E480 | [A new field spoils the deposits that store 12 has kept](bug-E480-a-new-field-spoils-stored-deposits.md) | mended |
| E550 | [Repair pauses a rank of a sound cluster](bug-E550-repair-pauses-a-sound-rank.md) | mended |
| E551 | [A repair ends well, and `check` still fails](bug-E551-check-fails-after-a-repair.md) | mended |
| E560 | [`check` calls a large tree with a quota damaged](bug-E560-check-calls-a-large-quota-tree-damaged.md) | mended |
| E570 | [Sixteen bad bytes cost every rank all since the last backup](bug-E570-small-damage-costs-a-restore.md) | mended |
| E571 | [`repair` panics on a rank with 256 files in packs or blocks](bug-E571-repair-panics-on-many-files.md) | mended |
| E640 | [A hang-up leaves the list of `find --delete` incomplete](bug-E640-a-hang-up-cuts-a-purges-list-short.md) | mended |
| E1210 | [For one bad sector, a repair throws away a whole table or segment](bug-E1210-a-bad-sector-costs-a-whole-object.md) | mended |
| E1211 | [One bad stripe costs hundreds of sound small files](bug-E1211-a-bad-stripe-costs-its-neighbours.md) | mended |
| E1212 | [A repair of one block throws away sound bytes in it and beside it](bug-E1212-repair-drops-sound-bytes.md) | mended |
| E1213 | [`repair` and `check` wait in silence when Ceph has no good copy](bug-E1213-repair-waits-in-silence.md) | mended |
| E1214 | [With the monitors down, a repair gives up what the holder has](bug-E1214-repair-without-monitors.md) | mended |
| E1215 | [A holder drops the only copy of a lost segment, and never leaves an unreadable one](bug-E1215-a-holder-drops-a-lost-segment.md) | mended |
| E1216 | [After a repair, a sealed file reads as zeros under its own name](bug-E1216-zeros-under-an-old-name.md) | mended |
| E1217 | [A file with zeros in it is reported as having lost only its owner](bug-E1217-lost-bytes-behind-a-lost-owner.md) | mended |
| E1218 | [A repair unseals a tree, and does not say so](bug-E1218-repair-unseals-in-silence.md) | mended |
| E1219 | [A repair of rank 0's ledger renames snapshots and lifts limits, and reports no loss](bug-E1219-a-lost-ledger-hides-its-losses.md) | mended |
| E1220 | [A repair gives inode numbers twice](bug-E1220-repair-gives-a-number-twice.md) | mended |
| E1221 | [`repair` pauses rank 0 of a sound cluster, again and again](bug-E1221-repair-pauses-for-a-removed-tree.md) | mended |
| E1222 | [Just after an upgrade, one damaged manifest cannot be repaired](bug-E1222-no-spare-manifest-after-the-upgrade.md) | mended |
| E1223 | [A retired rank's damaged manifest fails every snapshot, and nothing names it](bug-E1223-a-retired-ranks-manifest.md) | mended |
| E1224 | [Emptied deposits lose a file, and the report says that nothing is lost](bug-E1224-emptied-deposits-are-not-reported.md) | mended |
| E1225 | [`check` and `repair` do not read the contents that only snapshots have](bug-E1225-check-misses-what-only-snapshots-have.md) | mended |
| E1226 | [A repair that is killed can hide its losses, or lose an object](bug-E1226-a-killed-repair-hides-its-losses.md) | mended |
| E1227 | [Three panics depend on what is stored](bug-E1227-three-panics-on-stored-data.md) | mended |
| E1228 | [Blocks that only lost rows named stay in the data pool](bug-E1228-a-repair-leaks-the-blocks-of-lost-rows.md) | mended |
| E1229 | [A holder that loses its manifest and its last segment at once drops that segment's records](bug-E1229-a-manifest-and-a-segment-lost-at-once.md) | mended |
| E1230 | [A file in lost+found stays charged to the tree that it has left](bug-E1230-found-files-stay-in-their-quota.md) | mended |
| E1231 | [A repaired rank cannot be drained, and `check` calls it clean](bug-E1231-stray-marks-hold-a-drain.md) | mended |
| E1301 | [The health check brings a cancelled job back](bug-E1301-the-health-check-revives-a-cancelled-job.md) | mended |
| E1303 | [`client evict c1` also stops `c1.physics.example`](bug-E1303-evict-takes-a-namesake.md) | mended |
| E1308 | [An import passes over what is renamed at the source, and exits with 0](bug-E1308-an-import-skips-a-renamed-directory.md) | mended |
| E1312 | [A path through `/proc/PID/root` names another tree](bug-E1312-a-path-through-proc-names-another-tree.md) | mended |
| E1313 | [`import --tree` refuses a listing's symlinks and empty files](bug-E1313-a-tree-refuses-a-listings-symlinks.md) | mended |
| E1322 | [A purge by use takes hard links to sealed files](bug-E1322-a-purge-takes-links-to-sealed-files.md) | mended |
| E1323 | [A purge forgets that a file was read since its scan](bug-E1323-a-purge-forgets-a-read-since-the-scan.md) | mended |
| E1324 | [An interrupted purge goes on removing files](bug-E1324-an-interrupted-purge-goes-on.md) | mended |
| E1325 | [A purge lists files that a user has removed](bug-E1325-a-purge-lists-what-a-user-removed.md) | mended |
| E1326 | [A purge ignores a rate under 5](bug-E1326-a-purge-ignores-a-low-rate.md) | mended |
| E1329 | [A purge that runs out of room removes files unlisted](bug-E1329-a-purge-out-of-room-removes-unlisted.md) | mended |
| E1333 | [A recount that is cut short lifts the quota](bug-E1333-a-refused-recount-lifts-the-quota.md) | mended |
| E1334 | [A rank that is taken over while rank 0 is down enforces no quota](bug-E1334-a-new-holder-enforces-no-quota-without-rank-0.md) | mended |
| E1337 | [One `timeout` or hang-up makes a purge leave a batch unlisted](bug-E1337-one-timeout-is-two-signals.md) | mended |
| E1338 | [`status` says healthy while a limit holds calls for over 10 s](bug-E1338-healthy-while-a-limit-holds-calls.md) | mended |
| E1343 | [The health check ends jobs for a mount that it only takes for missing](bug-E1343-the-health-check-ends-jobs-for-no-fault.md) | mended |
| E1501 | [One dead OSD makes a pool with a quota look full](bug-E1501-a-dead-osd-makes-a-pool-look-full.md) | mended |
| E1502 | [A rank hangs for good after an OSD was past its fail-safe limit](bug-E1502-a-rank-hangs-after-an-osd-was-very-full.md) | mended |
| E1503 | [After `prepare-ceph`, a slow link between OSDs stops the file system](bug-E1503-a-slow-link-between-osds-stops-everything.md) | mended |
| E1505 | [Every process logs in to Ceph again every 3 s](bug-E1505-every-process-logs-in-every-three-seconds.md) | mended |
| E1506 | [A local store that is out of inodes allows no takeover](bug-E1506-a-store-out-of-inodes-allows-no-takeover.md) | mended |
| E1509 | [After `prepare-ceph`, an OSD that has lost its monitor logs in again every 4.5 s](bug-E1509-osds-log-in-again-and-again.md) | **open, after two attempts that failed** |
| E1512 | [On a full store, renames between ranks and cuts use the reserve up](bug-E1512-copies-use-the-reserve-up.md) | mended |
| E1513 | [Beside a snapshot, a drain, a pin or a quota's count fills the store](bug-E1513-background-work-fills-the-store-beside-a-snapshot.md) | mended |
| E1522 | [`credential issue` drops Ceph's monitors from a valid `ceph.conf`](bug-E1522-a-kit-lacks-cephs-monitors.md) | mended |
| E1523 | [On a full store, a cut that would free room can get ENOSPC](bug-E1523-a-cut-that-frees-room-gets-enospc.md) | mended |
| E1750 | [A new holder of rank 0 forgets what a dead rank uses of a quota](bug-E1750-a-new-leader-forgets-a-dead-ranks-usage.md) | mended |
| E1757 | [The last release's daemons, started once on an upgraded store, stop every rank](bug-E1757-old-daemons-call-an-upgraded-store-damaged.md) | mended |
| E1758 | [An emptied tree gives EDQUOT while an unrelated rank is down](bug-E1758-a-dead-rank-is-charged-what-others-freed.md) | mended |
| E1800 | [Missing deposits pass for empty ones](bug-E1800-missing-deposits-pass-for-empty.md) | mended |
| E1801 | [A repair gives up a sound block for a damaged index](bug-E1801-a-damaged-index-costs-a-whole-block.md) | mended |
| E1803 | [A restore leaves the rank map without its second copy](bug-E1803-a-restore-leaves-no-second-map.md) | mended |
| E1805 | [An import says that a job uses a file which nobody has open](bug-E1805-an-import-refuses-a-file-that-was-just-read.md) | mended |
| E1809 | [A manifest that is put back hides what its holder had saved](bug-E1809-a-manifest-put-back-hides-the-last-checkpoint.md) | mended |
| E1901 | [An infinite number in Ceph's map stops `prepare-ceph`](bug-E1901-an-infinite-number-in-cephs-map.md) | mended |
| E1902 | [A connection that a long outage has spoilt stays in use for a minute](bug-E1902-a-spoilt-connection-stays-for-a-minute.md) | mended |
| E1903 | [A listing joins different files that had one number in turn](bug-E1903-a-listing-joins-different-files.md) | mended |
| E2107 | [`status` says healthy while a program's start waits for a dead writer](bug-E2107-healthy-while-a-start-waits.md) | mended |
| E2151 | [`check` passes a sealed tree that has lost its marks](bug-E2151-check-misses-a-sealed-trees-lost-mark.md) | mended |
| E2153 | [An import splits a hard link whose ctime moves while it is read](bug-E2153-an-import-splits-a-hard-link.md) | mended |
| E2156 | [After a repair and a drain, `quota list` never ends](bug-E2156-a-repair-leaves-a-stub-that-leads-to-itself.md) | mended |
| E2158 | [The health check resumes a node without its second `noauto` mount](bug-E2158-a-node-resumes-without-its-second-mount.md) | mended |
| E2251 | [`status` says healthy while `cp` waits for the dead runner of a program that has moved](bug-E2251-healthy-while-a-moved-programs-writer-waits.md) | mended |
| E2500 | [A deposed holder takes a deleted pack for damaged](bug-E2500-a-deposed-holder-takes-a-deleted-pack-for-damaged.md) | mended |
| E2784 | [The warning of an old backup can fall silent](bug-E2784-the-last-backup-is-forgotten.md) | mended |
| E3169 | [A repair gives up a block that an OSD which is down still has](bug-E3169-a-repair-gives-up-what-a-down-osd-has.md) | mended |
| E3310 | [Two first quotas at once bind nobody](bug-E3310-two-quota-commands-lift-the-quota.md) | mended |
| E3311 | [Two changes of one quota at once undo a limit](bug-E3311-two-quota-commands-undo-a-limit.md) | mended |
| E3319 | [The health check revives a job that was cancelled after it had listed them](bug-E3319-health-check-goes-by-an-old-list.md) | mended |
| E3401 | [A large write over a slow link to Ceph never ends](bug-E3401-a-large-write-over-a-slow-link-never-ends.md) | open |
| E3407 | [With Ceph's manager dead, small files fill the reserve, and nothing can be deleted](bug-E3407-a-dead-manager-hides-a-full-ceph.md) | open |
| E3408 | [A new CRUSH rule gives jobs ENOSPC on an empty Ceph](bug-E3408-a-new-crush-rule-gives-enospc.md) | open |
| E3435 | [`status` is silent about a lost older segment of a journal](bug-E3435-status-misses-a-lost-segment.md) | open |

### F. Snapshots, backups and restores
| | Bug | State |
|---|---|---|
| F1 | [Restoring one backup destroys the contents of the others](bug-F1-restore-spoils-other-backups.md) | mended |
| F2 | [A backup whose contents are gone is restored over a healthy cluster](bug-F2-restore-without-contents.md) | mended |
| F3 | [Two backups at once both succeed, and leave none](bug-F3-two-backups-at-once.md) | mended |
| F4 | [A damaged ledger is backed up over the good backup](bug-F4-damaged-ledger-is-backed-up.md) | mended |
| F5 | [On the local store, `restore` hangs after it has erased most of the pool](bug-F5-restore-hangs.md) | mended |
| F6 | [Beside one backup, compaction fills a store that was two thirds full](bug-F6-compaction-beside-a-snapshot.md) | partly mended |
| F7 | [A mounted snapshot that expires lists directories as empty](bug-F7-expired-snapshot-looks-empty.md) | mended |
| F8 | [A mount that outlives a restore keeps showing a tree that was undone](bug-F8-mount-outlives-a-restore.md) | mended |
| F9 | [A snapshot keeps giving EIO after its table is put back](bug-F9-snapshot-keeps-mended-damage.md) | mended |
| F10 | [A restore makes revoked credentials valid again](bug-F10-restore-undoes-revocations.md) | mended |
| F11 | [A snapshot keeps blocks that were written and deleted after it](bug-F11-snapshot-keeps-later-blocks.md) | mended |
| F12 | [A restore does not fence a server that was left running](bug-F12-restore-beside-a-running-server.md) | mended |
| F13 | [A trial restore shares the data pool with the live cluster](bug-F13-trial-restore-shares-the-data-pool.md) | mended |
| F14 | [A schedule that keeps 63 snapshots fails every backup but the first](bug-F14-schedule-crowds-out-backups.md) | mended |
| F15 | [A create that Ceph sends twice can fail a restore half way](bug-F15-resent-create-fails-a-restore.md) | mended |
| F16 | [A rank waits for a catalog that was lost, and frees no more blocks](bug-F16-rank-waits-for-a-lost-catalog.md) | mended |
| F17 | [A restore and `check` take a block that has lost its end for whole](bug-F17-restore-takes-a-cut-block-for-whole.md) | mended |
| F18 | [With one small object lost, a restore gives inode numbers and block ids again](bug-F18-generation-comes-twice.md) | mended |
| F19 | [A job's open directories cost each of its calls their square](bug-F19-open-directories-cost-their-square.md) | mended |
| F20 | [A restore takes a pack that has lost its end for whole](bug-F20-restore-takes-a-cut-pack-for-whole.md) | mended |
| F21 | [With the rank map lost too, a restore still gives inode numbers again](bug-F21-generation-comes-twice-without-the-map.md) | mended |
| F22 | [After an interrupted restore, the old file system never frees its blocks](bug-F22-interrupted-restore-keeps-blocks.md) | mended |
| F23 | [A snapshot keeps the blocks of files that were deleted just before it](bug-F23-snapshot-keeps-what-was-just-deleted.md) | **partly mended** |
| F24 | [A backup that does not fit leaves its disk full](bug-F24-a-failed-backup-leaves-its-disk-full.md) | mended |
| F25 | [A restore brings an import that the backup's snapshot did not show](bug-F25-a-restore-brings-an-import-that-the-snapshot-lacked.md) | mended |
| F267 | [The next backup spoils yesterday's copy of the folder](bug-F267-the-next-backup-spoils-a-copy.md) | mended |
| F570 | [Users cannot reach snapshots, and a second schedule ends the first](bug-F570-users-cannot-reach-snapshots.md) | mended |
| F571 | [A snapshot blocks a drain](bug-F571-a-snapshot-blocks-a-drain.md) | mended |
| F652 | [A read under `.snap` just before an outage holds up purges and the freeing of files](bug-F652-snap-leaves-sessions-behind.md) | mended |
| F1200 | [After a drain, a restore destroys the contents of older backups](bug-F1200-restore-after-a-drain-spoils-older-backups.md) | mended |
| F1201 | [After an upgrade, ending the old schedule has another delete its snapshots](bug-F1201-an-ended-schedule-loses-its-snapshots.md) | mended |
| F1202 | [Interrupted backups delete the folder's good ones](bug-F1202-interrupted-backups-crowd-out-good-ones.md) | mended |
| F1203 | [Backups that follow the repair of a pack are refused](bug-F1203-backups-after-a-repair-do-not-restore.md) | mended |
| F1204 | [After a drain, a snapshot keeps blocks that were written after it](bug-F1204-a-drain-makes-a-snapshot-keep-later-blocks.md) | mended |
| F1205 | [After a repair, snapshots' ids begin again](bug-F1205-snapshot-ids-begin-again.md) | mended |
| F1206 | [After going back, the first release's `backup` destroys the later backups](bug-F1206-the-old-backup-destroys-new-ones.md) | mended |
| F1207 | [Once a restored cluster's pools have moved, a second can be restored onto its data pool](bug-F1207-a-moved-data-pool-takes-a-second-restore.md) | mended |
| F1208 | [A restore leaves all that was written after its backup in the data pool, for ever](bug-F1208-a-restore-leaks-what-came-later.md) | mended |
| F1209 | [After the repair of a gap among its marks, a sealed tree is empty or stale](bug-F1209-a-gap-in-a-seal-hides-the-tree.md) | mended |
| F1344 | [A purge beside a snapshot can use a full store's reserve up](bug-F1344-a-purge-beside-a-snapshot-uses-the-reserve-up.md) | mended |
| F1404 | [`.snap` says that snapshots do not exist when no monitor answers](bug-F1404-snap-takes-an-error-for-absence.md) | mended |
| F1405 | [A snapshot gives EIO as a drain to a newer rank ends](bug-F1405-a-snapshot-gives-eio-as-a-drain-ends.md) | mended |
| F1406 | [A copy from `.snap` loses hard links](bug-F1406-a-copy-from-snap-loses-hard-links.md) | mended |
| F1407 | [`access` allows writing under `.snap`](bug-F1407-access-allows-writing-under-snap.md) | mended |
| F1408 | [On a mount with `root=`, `.snap` shows another tree after a rename](bug-F1408-snap-of-a-renamed-root-shows-another-tree.md) | mended |
| F1409 | [`mkdir -p` of a directory under `.snap` hides the snapshots](bug-F1409-mkdir-p-hides-the-snapshots.md) | mended |
| F1802 | [A retired rank's journal, and what it dropped last, stay for ever](bug-F1802-a-retired-ranks-journal-stays.md) | mended |
| F1804 | [A backup with a lower `--keep` gives up older ones, and then fails](bug-F1804-a-failed-backup-gives-up-older-ones.md) | mended |
| F1807 | [A snapshot can be called `.` or `..`](bug-F1807-a-snapshot-called-dot.md) | mended |
| F1810 | [An heir goes by an older copy of a retired rank's manifest](bug-F1810-an-heir-goes-by-an-older-manifest.md) | mended |
| F1904 | [A killed mount that had read under `.snap` holds up `find --delete` for ten minutes](bug-F1904-a-killed-reader-of-a-snapshot-holds-up-expiry.md) | mended |
| F1908 | [After a restore, `repair` reports a block of a deleted file as missing](bug-F1908-a-repair-misses-a-half-purged-files-block.md) | mended |
| F2150 | [`check` and `repair` miss a snapshot's lost block if its file has been deleted since](bug-F2150-a-deleted-file-hides-a-snapshots-damage.md) | mended |
| F2152 | [After a restore and a repair, blocks go that `restored` must keep for a later backup](bug-F2152-the-search-for-orphans-frees-a-later-backups-blocks.md) | mended |
| F2154 | [Lost or damaged deposits outlast a restore](bug-F2154-damaged-deposits-outlast-a-restore.md) | mended |
| F2159 | [A copy of a backup's folder passes for the original, if it has its path and number](bug-F2159-a-copy-passes-for-its-backup-folder.md) | mended |
| F2161 | [A repair that remakes a sealed tree's top leaves parts of the tree unreadable](bug-F2161-a-repair-leaves-a-sealed-tree-with-two-seals.md) | mended |
| F2787 | [A restore cannot keep a store that a repair has passed](bug-F2787-a-restore-cannot-keep-a-repaired-store.md) | mended |
| F3150 | [A stalled restore wakes, and erases what its rerun has made](bug-F3150-a-stalled-restore-erases-its-rerun.md) | mended |
| F3151 | [A stalled restore erases a cluster that was started meanwhile](bug-F3151-a-restore-erases-a-cluster-that-was-started.md) | mended |
| F3152 | [A failed read counts as a loss](bug-F3152-a-failed-read-counts-as-a-loss.md) | mended |
| F3153 | [A sound backup is given up for a damaged one](bug-F3153-a-sound-backup-goes-for-a-damaged-one.md) | mended |
| F3154 | [A backup erases the note of damage without mending it](bug-F3154-a-backup-erases-the-note-of-damage.md) | mended |
| F3155 | [A deletion that lands late in S3 breaks a backup](bug-F3155-a-late-deletion-in-s3-breaks-a-backup.md) | mended |
| F3156 | [`--exclude` drops small files, and copies removed ones](bug-F3156-exclude-drops-small-files-and-copies-removed-ones.md) | mended |
| F3158 | [A partly damaged block or pack counts as wholly lost, or wholly sound](bug-F3158-a-partly-damaged-object-counts-as-lost.md) | mended |
| F3159 | [A restore that does not fit stops all of Ceph](bug-F3159-a-restore-that-does-not-fit-stops-ceph.md) | mended |
| F3160 | [A restore onto a lost metadata pool finishes an open upgrade](bug-F3160-a-restore-finishes-an-open-upgrade.md) | mended |
| F3162 | [A bucket at its quota can never be freed](bug-F3162-a-full-bucket-cannot-be-freed.md) | mended |
| F3163 | [A refused restore leaks what it has put back](bug-F3163-a-refused-restore-leaks-what-it-put-back.md) | mended |
| F3164 | [A killed backup's snapshot stays unnamed if its folder moves](bug-F3164-a-moved-folder-forgets-its-snapshot.md) | mended |
| F3165 | [A silent S3 server holds a command for minutes, and a proxy is used unasked](bug-F3165-a-silent-s3-server-and-a-proxy.md) | mended |
| F3166 | [The guide's `rsync` line keeps old bytes](bug-F3166-the-guides-rsync-line-keeps-old-bytes.md) | mended |
| F3167 | [A holder that wakes after an undoing stops its rank for good](bug-F3167-a-woken-holder-stops-an-undone-cluster.md) | mended |
| F3168 | [A repair, a fetch and a check leave something undone or unclear](bug-F3168-what-repair-fetch-and-check-left-undone.md) | partly mended |
| F3409 | [Reading a file in each snapshot runs the mount out of memory](bug-F3409-snapshots-run-a-mount-out-of-memory.md) | open |
| F3434 | [A backup succeeds though files were deleted from its folder while it ran](bug-F3434-a-backup-misses-files-deleted-while-it-runs.md) | open |
| F3442 | [A killed restore keeps the previous release's daemons out](bug-F3442-a-killed-restore-keeps-the-previous-release-out.md) | open |
| F3443 | [Each deletion that S3 throttles costs a backup 24 s](bug-F3443-a-throttled-deletion-costs-24-seconds.md) | open |

### G. Takeovers and daemons
| | Bug | State |
|---|---|---|
| G1 | [A holder that its clients or peers cannot reach keeps its rank, and evicts them](bug-G1-a-holder-that-nobody-reaches.md) | mended |
| G2 | [A standby that nobody can reach is promoted, under `healthy`](bug-G2-a-standby-that-nobody-reaches.md) | mended |
| G3 | [A holder that is cut from the data pool keeps its rank](bug-G3-a-holder-cut-from-the-data-pool.md) | mended |
| G4 | [A read-only client that keeps dialing blocks writers](bug-G4-a-reader-that-keeps-dialing.md) | mended |
| G5 | [A full log disk kills every monitor, and any mount](bug-G5-a-full-log-disk.md) | mended |
| G6 | [If nobody reads the log, junk connections hang the servers](bug-G6-a-log-that-nobody-reads.md) | mended |
| G7 | [With the first name server dead, no connection ever completes](bug-G7-a-dead-name-server.md) | mended |
| G8 | [A clock at 1970 cuts a node or a holder off](bug-G8-a-clock-at-1970.md) | mended |
| G9 | [At their limit of threads, idle servers abort](bug-G9-the-limit-on-threads.md) | mended |
| G10 | [An automount deadlocks](bug-G10-an-automount-deadlocks.md) | mended |
| G11 | [The leading monitor's credential can be revoked](bug-G11-the-leader-can-be-revoked.md) | mended |
| G12 | [A standby that wakes from a pause gets a healthy holder deposed](bug-G12-a-woken-standby.md) | mended |
| G13 | [An idle client with no monitor stays with a deposed holder](bug-G13-an-idle-client-stays.md) | mended |
| G14 | [A deposed holder answers with old contents behind a firewall](bug-G14-a-lease-that-rested-on-a-read.md) | mended |
| G15 | [A holder whose reads of the store work and whose writes hang keeps its rank](bug-G15-writes-hang-and-reads-work.md) | mended |
| G16 | [A stray monitor with a shorter list of monitors keeps changing the map](bug-G16-a-stray-monitor.md) | mended |
| G17 | [A confined client hears that a rank has too many writers, for a tree outside its path](bug-G17-an-error-before-the-refusal.md) | mended |
| G18 | [With no standby, a holder evicts a majority that cannot reach it](bug-G18-a-majority-is-evicted.md) | mended |
| G19 | [A sound holder is replaced by a standby that nobody can reach](bug-G19-a-sound-holder-is-deposed.md) | mended |
| G20 | [A read-only credential keeps a rank moving](bug-G20-false-appeals-keep-a-rank-moving.md) | mended |
| G21 | [A revoked credential's appeals still count](bug-G21-a-revoked-credential-still-appeals.md) | mended |
| G22 | [False appeals keep a dead client's session and locks for ever](bug-G22-false-appeals-stop-evictions.md) | mended |
| G23 | [A request that crashes its holder uses up every standby](bug-G23-a-request-kills-every-holder.md) | **open for a request that hangs holders or gets them killed, after an attempt that failed** |
| G24 | [A rank goes back and forth every ten minutes](bug-G24-a-rank-moves-every-ten-minutes.md) | mended |
| G25 | [A name whose first address drops packets cannot be dialed by a monitor](bug-G25-one-dead-address-hides-the-others.md) | mended |
| G26 | [A mount with an administrator's credential counts against a holder, and not for it](bug-G26-an-administrators-mount-appeals-and-is-not-counted.md) | mended |
| G27 | [A verdict can land long after the holder is back](bug-G27-a-verdict-lands-late.md) | **no mend is possible** |
| G28 | [A holder that dies with its witness leaves a dead client's directories locked for 45 s](bug-G28-a-holder-dies-with-its-witness.md) | no mend is possible |
| G29 | [A client that cannot reach a successor keeps its directories locked for ever](bug-G29-an-appellant-keeps-its-directories-locked.md) | mended |
| G30 | [After a takeover, a limited credential that only appeals stops seals for ever](bug-G30-a-successor-does-not-know-an-appellants-limits.md) | mended |
| G31 | [A request that is set aside costs its node early replies, and fails other users' requests](bug-G31-innocent-requests-are-set-aside.md) | mended |
| G32 | [A server ignores `kill -ABRT`](bug-G32-a-server-ignores-sigabrt.md) | mended |
| G33 | [A server that clients have turned out is the next successor](bug-G33-a-turned-out-server-is-the-next-successor.md) | mended |
| G34 | [The simulator strikes the new holder of a rank that it means to spare](bug-G34-the-simulator-strikes-a-spared-ranks-new-holder.md) | mended |
| G35 | [The backup's index changed its layout and kept its version](bug-G35-the-backups-index-kept-its-version.md) | mended |
| G36 | [A call hangs after its mount was at the limit on threads](bug-G36-a-call-hangs-after-the-limit-on-threads.md) | mended |
| G37 | [A large read kills a mount that is at the limit on threads](bug-G37-a-large-read-kills-a-mount-at-the-limit-on-threads.md) | mended |
| G38 | [A path leads to a dead rank that its directory has left](bug-G38-an-old-note-leads-to-a-dead-rank.md) | mended |
| G39 | [A job waits for the dead rank that its directory has left](bug-G39-a-handle-waits-for-the-rank-that-it-has-left.md) | open for a change that has been sent, with a proof. Reads and other changes are mended |
| G40 | [A holder whose writes to the local store fail at once keeps its rank](bug-G40-writes-fail-at-once-and-the-holder-stays.md) | mended |
| G41 | [`rankfs fs rm -r` crashes on a deep tree](bug-G41-removing-a-deep-tree-overflows-the-stack.md) | mended |
| G42 | [`rankfs rank drain` says that there is no such rank, while the monitors restart](bug-G42-a-drain-is-told-that-there-is-no-rank.md) | mended |
| G43 | [An interrupted `up` leaves a daemon that no command knows of](bug-G43-an-interrupted-up-leaves-a-daemon.md) | mended |
| G44 | [The administrator's own folder cannot list snapshots](bug-G44-the-administrator-cannot-list-snapshots.md) | mended |
| G45 | [On an overloaded machine, the worst day took 85 s and cost a healthy server its rank](bug-G45-worst-day-took-85-s.md) | mended |
| G50 | [`rank handover` waits two minutes for a handover that was called off](bug-G50-a-handover-that-is-called-off-waits-on.md) | mended |
| G220 | [A holder that alone gets ENOSPC keeps its rank](bug-G220-a-holder-alone-finds-no-room.md) | mended |
| G266 | [A moved monitor leaves `status` healthy, and then no takeover comes](bug-G266-a-moved-monitor-stops-takeovers.md) | mended |
| G268 | [A server's unit cannot take an IPv6 address](bug-G268-the-unit-escapes-an-address.md) | mended |
| G300 | [After a takeover, `status` warns of a dead client for ten minutes](bug-G300-status-warns-of-a-dead-client-for-ten-minutes.md) | mended |
| G320 | [A server of a copied site joins the original](bug-G320-a-copys-server-joins-the-original.md) | mended |
| G430 | [Early replies end at a session's 256th change while the journal stalls](bug-G430-early-replies-end-with-a-sessions-numbers.md) | mended |
| G460 | [One rack could have a rank's holder, its witness and its standby](bug-G460-a-rack-takes-holder-and-witness.md) | mended |
| G461 | [A server that limps keeps its rank, or is given one](bug-G461-a-limping-server-keeps-its-rank.md) | mended |
| G462 | [`status` hides that a silent OSD cannot be marked down](bug-G462-status-hides-a-watch-that-cannot-act.md) | mended |
| G470 | [A silent OSD stops jobs for 25 s](bug-G470-a-silent-osd-stops-jobs-for-25-s.md) | mended |
| G480 | [A limping holder evicts nobody](bug-G480-a-limping-holder-evicts-nobody.md) | mended |
| G481 | [Stuttering nodes keep a dead node's lock](bug-G481-stutterers-keep-a-dead-nodes-lock.md) | mended |
| G482 | [A killed mount's locks stay though its path is mounted again](bug-G482-a-killed-mounts-locks-outlast-the-next-mount.md) | mended |
| G490 | [A load in bursts moves a rank back and forth between throttled servers](bug-G490-bursts-move-a-rank-back-and-forth.md) | mended |
| G491 | [A standby's slight pauses delay takeovers](bug-G491-a-standbys-slight-pauses-delay-takeovers.md) | mended |
| G530 | [A lease, and the wait for one, rested on reads of a fence](bug-G530-a-lease-rests-on-reads-of-a-fence.md) | mended |
| G531 | [A silent rack costs up to 28 s if one of Ceph's monitors is in it](bug-G531-a-rack-with-a-monitor-of-cephs-costs-28-s.md) | mended |
| G532 | [An OSD that falls silent just after its start costs 27 s](bug-G532-an-osd-that-fails-just-after-its-start-costs-27-s.md) | mended |
| G533 | [Under heavy overload, ranks are moved off healthy holders](bug-G533-overload-moves-ranks-of-healthy-holders.md) | **open if only one rank is busy, with a proof** |
| G540 | [A server whose clients have taken all its descriptors aborts](bug-G540-a-server-out-of-descriptors-aborts.md) | mended |
| G580 | [`up` gives up during Ceph's first election](bug-G580-up-gives-up-during-cephs-first-election.md) | mended |
| G630 | [At full size, some calls wait for most of a minute with no fault](bug-G630-calls-starve-after-a-split.md) | mended |
| G631 | [A late answer from Ceph's manager crashes the monitors](bug-G631-a-monitor-aborts-in-free.md) | mended |
| G680 | [A server that comes back from a cut deposes a healthy holder](bug-G680-two-that-come-back-depose-a-holder.md) | mended |
| G1100 | [Nodes that rewrite one file cost the square of their number](bug-G1100-nodes-that-rewrite-one-file-collapse.md) | mended |
| G1101 | [Other ranks' changes starve while a file's own rank keeps changing it](bug-G1101-other-ranks-starve-on-a-busy-file.md) | **mended, but for the length of the line behind a very slow store** |
| G1102 | [Behind a slow store, a stream of transactions starves a `chmod` or a listing](bug-G1102-a-stream-of-transactions-starves-a-call.md) | mended |
| G1327 | [A killed command holds up purges for ten minutes](bug-G1327-a-killed-command-holds-up-purges.md) | mended |
| G1504 | [Under load, a silent OSD is not marked down](bug-G1504-a-silent-osd-is-not-marked-down-under-load.md) | mended |
| G1507 | [Restarted monitors mark down an OSD that has often been down, and it exits](bug-G1507-restarted-monitors-make-an-osd-exit.md) | mended |
| G1508 | [`rankfs up` fails if a node is dying as it looks](bug-G1508-up-takes-a-dying-node-for-a-live-one.md) | mended |
| G1521 | [No alert fires for a monitor that is cut off](bug-G1521-no-alert-for-a-monitor-that-is-cut-off.md) | mended |
| G1705 | [One rename that waits for a dead rank stops all its mount's renames](bug-G1705-one-waiting-rename-stops-all-others.md) | partly mended. The rest has proofs |
| G1755 | [A client that ends between its hello and its welcome stops a rank's purges](bug-G1755-no-goodbye-before-a-welcome.md) | mended |
| G1759 | [After a handover, overwriting a program that has just moved waits 45 s](bug-G1759-a-successor-waits-for-runners-that-have-come.md) | mended |
| G1760 | [Monitors refuse relayed replays of over 8 KiB](bug-G1760-monitors-refuse-relayed-replays.md) | mended |
| G2053 | [A mount dies if a pause ends while it can start no thread](bug-G2053-a-paused-mount-dies-at-the-limit-on-threads.md) | mended |
| G2100 | [Two kills from outside set a harmless change aside](bug-G2100-two-kills-set-a-harmless-change-aside.md) | mended |
| G2102 | [Two stalls of 1.3 s set a harmless job's file aside](bug-G2102-two-stalls-set-a-harmless-file-aside.md) | mended |
| G2104 | [`mv file dir/` waits for a dead rank that it does not need](bug-G2104-mv-waits-for-a-rank-that-it-does-not-need.md) | mended |
| G2340 | [If clients keep dying, `find --delete` and a second import almost stop](bug-G2340-steady-deaths-stall-a-purge.md) | mended |
| G2341 | [A job that streams looks idle in `rankfs top`](bug-G2341-a-streaming-job-looks-idle.md) | mended |
| G2460 | [SIGHUP ends a mount, and its log cannot be rotated](bug-G2460-a-hang-up-ends-a-mount.md) | mended |
| G2461 | [The OOM killer can take a mount before the job that used the memory](bug-G2461-the-oom-killer-takes-a-mount.md) | mended |
| G2580 | [A dead node costs a truncation's second twice](bug-G2580-a-dead-node-costs-a-second-twice.md) | mended |
| G2600 | [A link that fills at a stroke can cost a healthy holder its rank](bug-G2600-a-link-that-fills-at-a-stroke.md) | open |
| G2601 | [A holder's stall looked like a full link](bug-G2601-a-stall-looked-like-a-full-link.md) | mended |
| G2640 | [Any upgrade of a mount ends its node's jobs](bug-G2640-a-mounts-upgrade-ends-its-jobs.md) | mended |
| G2602 | [On saturated cores, pauses make the longest calls longer](bug-G2602-pauses-on-saturated-cores.md) | mended |
| G2682 | [A popular file's count lags after its rank has committed a link](bug-G2682-a-count-lags-after-its-commit.md) | mended |
| G2700 | [A mount whose replacement was once refused can never be replaced](bug-G2700-a-refused-replacement-is-refused-for-good.md) | mended |
| G2720 | [Stolen cores that had not been measured counted as none](bug-G2720-unmeasured-stolen-cores-count-as-none.md) | mended |
| G2740 | [At full size, a holder's link overflows for seconds at a time](bug-G2740-links-overflow-at-full-size.md) | open |
| G2801 | [`upgrade prepare` waits for the very monitor that is to be restarted](bug-G2801-prepare-waits-for-its-own-monitor.md) | mended |
| G2803 | [Installing the package restarts the daemons, where `needrestart` is automatic](bug-G2803-needrestart-restarts-the-daemons.md) | mended |
| G3100 | [A job that maps 5,000 files deadlocks the whole mount](bug-G3100-many-mapped-files-deadlock-the-mount.md) | mended |
| G3107 | [A mount at the limit on threads waits for itself](bug-G3107-a-mount-at-the-limit-on-threads-waits-for-itself.md) | mended |
| G3108 | [A replacement near the limit on threads kills the mount](bug-G3108-a-replacement-near-the-limit-on-threads-kills-the-mount.md) | mended |
| G3316 | [A reload refuses a mount that can never be written](bug-G3316-a-reload-refuses-read-only-mounts.md) | mended |
| G3317 | [On new kernels, clients pause though no packet is lost](bug-G3317-clients-pause-on-new-kernels.md) | mended |
| G3318 | [Holders that run out of memory get an innocent job's requests refused](bug-G3318-a-lack-of-memory-accuses-a-request.md) | mended |
| G3321 | [`nosymfollow` and `--rate 5k` are refused](bug-G3321-two-inputs-are-refused.md) | mended |
| G3323 | [After a silent store, a takeover can wait a second for caches that have long run out](bug-G3323-a-takeover-waits-for-caches-that-have-run-out.md) | mended |
| G3400 | [A live node that reads over a slow link is evicted](bug-G3400-a-slow-reader-is-evicted.md) | open |
| G3402 | [A migration over a slow link never ends, and stops renames between its ranks](bug-G3402-a-migration-over-a-slow-link-never-ends.md) | open |
| G3403 | [A holder on a slow link to Ceph is deposed again and again](bug-G3403-a-holder-on-a-slow-link-to-ceph-is-deposed.md) | open |
| G3404 | [A successor that is full of spare connections shuts its own clients out](bug-G3404-a-successor-is-full-of-spares.md) | open |
| G3405 | [A holder that is out of descriptors is deposed again and again](bug-G3405-a-full-holder-is-deposed.md) | open |
| G3406 | [A node with a full cache never rejoins over a slow link](bug-G3406-a-full-cache-never-rejoins.md) | open |
| G3410 | [`status` says healthy while a mapping waits for room in `TMPDIR`](bug-G3410-status-misses-a-wait-for-tmpdir.md) | open |
| G3411 | [`status` says healthy while jobs wait on their own paused or cut-off node](bug-G3411-status-forgets-an-evicted-nodes-jobs.md) | open |
| G3413 | [A mount that is replaced after a rotation writes to the old log for good](bug-G3413-a-replaced-mount-logs-to-a-rotated-file.md) | open |
| G3415 | [Two `rank add` at once add one rank](bug-G3415-two-orders-add-one-rank.md) | open |
| G3416 | [An upgrade overlooks a paused standby, and `prepare` can let every server go](bug-G3416-an-upgrade-overlooks-daemons.md) | open |
| G3417 | [`status` names no machine whose clock is far off](bug-G3417-status-names-no-wrong-clock.md) | open |
| G3438 | [A mount cannot be replaced while it waits](bug-G3438-a-waiting-mount-cannot-be-replaced.md) | open |
| G3445 | [A mount's helper stays in its caller's process group](bug-G3445-the-helper-stays-in-its-callers-group.md) | mended |

### H. Access
| | Bug | State |
|---|---|---|
| H1 | [Three messages hang a holder and both standbys](bug-H1-census-answer-hangs-a-server.md) | mended |
| H2 | [One write of 160 kB deposes a holder](bug-H2-one-write-deposes-a-holder.md) | mended |
| H3 | [Twenty messages take a standby past 3 GiB](bug-H3-messages-fill-a-standby.md) | mended |
| H4 | [One user's 550,000 open files cut a confined mount off](bug-H4-many-open-files-cut-a-mount-off.md) | mended |
| H5 | [One read-only session stops all seals and purges](bug-H5-one-session-stops-purges.md) | **open, after two attempts that failed** |
| H6 | [After `up`, any local user can read the journal, or Ceph's keys](bug-H6-anyone-reads-the-local-store.md) | mended |
| H7 | [On a default mount a stranger gets past modes and owners](bug-H7-kernel-checks-nothing.md) | mended |
| H8 | [With `default_permissions`, a call just after another node's `chmod` is wrongly refused](bug-H8-kernel-judges-by-the-old-mode.md) | mended |
| H9 | [With `default_permissions`, jobs on every rank wait for rank 0](bug-H9-checks-wait-for-rank-0.md) | mended |
| H10 | [A squashed client reads root's private files](bug-H10-squashed-client-reads-roots-files.md) | mended |
| H11 | [A file's token opens a directory outside the path](bug-H11-a-files-token-opens-a-directory.md) | mended |
| H12 | [Whoever may write a set-uid program can become its owner](bug-H12-a-writer-of-a-set-uid-program.md) | mended |
| H13 | [Another node's rename strips a container's read-only bind](bug-H13-rename-elsewhere-strips-a-container.md) | a limit of FUSE |
| H14 | [A removed sealed tree is no longer behind its closed directory](bug-H14-removed-tree-leaves-its-closed-directory.md) | mended |
| H15 | [A listing gives tokens for files that may not be reached](bug-H15-listing-gives-tokens-without-search.md) | mended |
| H16 | [A credential that may not write a file stops all who may](bug-H16-a-refused-writer-stops-the-others.md) | mended |
| H17 | [A name in a user's own directory revokes the root from every cache](bug-H17-a-name-stands-for-the-root.md) | mended |
| H18 | [One credential can take all of a rank's sessions](bug-H18-one-credential-takes-every-session.md) | mended |
| H19 | [One credential can keep everybody from connecting to a server](bug-H19-one-credential-shuts-out-new-connections.md) | mended |
| H20 | [A credential can make files that root cannot remove](bug-H20-files-of-nobody.md) | mended |
| H21 | [Nothing checks a revocation on a mount](bug-H21-revocation-on-a-mount-is-unchecked.md) | mended |
| H22 | [A client that never finishes joining keeps its directories locked](bug-H22-intents-stay-locked.md) | **open, with a proof and three failed attempts** |
| H23 | [A credential keeps every file that it was ever shown](bug-H23-a-credential-keeps-what-it-was-shown.md) | **no mend is possible** |
| H24 | [A credential can destroy the blocks that it once wrote](bug-H24-a-credential-destroys-its-blocks.md) | mended |
| H25 | [The status shows paths to strangers and to confined credentials](bug-H25-the-status-shows-paths.md) | mended |
| H26 | [Certificates never expire](bug-H26-certificates-never-expire.md) | mended |
| H27 | [Revoking a server's credential names the wrong Ceph user](bug-H27-revoke-names-the-wrong-ceph-user.md) | mended |
| H28 | [One user's open files slow the whole mount](bug-H28-open-files-slow-the-mount.md) | mended |
| H29 | [One credential makes a rank forget everybody's evictions](bug-H29-one-credential-flushes-evictions.md) | mended |
| H30 | [An empty name above a path gives EINVAL, which fails the hostile client's run](bug-H30-an-empty-name-above-a-path.md) | mended |
| H31 | [One user's open directories slow every call on the mount](bug-H31-open-directories-slow-every-call.md) | mended |
| H32 | [One credential can shut out every other's appeals](bug-H32-one-credential-shuts-out-appeals.md) | mended |
| H33 | [One credential can get others refused a lock that is free](bug-H33-one-credential-ends-all-asking-about-locks.md) | mended |
| H34 | [A job's own open directories slow each of its calls](bug-H34-a-jobs-open-directories-slow-it.md) | partly mended |
| H35 | [A mount that outlives its credential hangs for ever](bug-H35-a-mount-outlives-its-credential.md) | mended |
| H36 | [One monitor's wrong clock makes new mounts fail](bug-H36-one-monitors-clock-refuses-mounts.md) | mended |
| H37 | [Files that were closed long ago slow every unlock](bug-H37-closed-files-slow-every-unlock.md) | mended |
| H38 | [A job on a healthy rank waits for a dead one at each level of its path](bug-H38-each-check-waits-for-a-dead-rank.md) | mended |
| H39 | [A holder that hears no monitor serves a revoked credential](bug-H39-a-deaf-holder-serves-a-revoked-credential.md) | mended |
| H264 | [Small files reach Ceph in the clear](bug-H264-small-files-reach-ceph-in-the-clear.md) | mended |
| H265 | [An issued Ceph key can be read by anyone](bug-H265-an-issued-ceph-key-is-open.md) | mended |
| H280 | [A file that a list shares with one user arrives open to its group](bug-H280-a-copied-list-opens-a-file.md) | mended |
| H281 | [A descriptor can show an access list that another node has changed](bug-H281-a-descriptor-shows-an-old-list.md) | mended |
| H330 | [With `noacl`, a list's mask lets its whole group in](bug-H330-noacl-widens-access.md) | mended |
| H331 | [Long access lists fill a mount's memory](bug-H331-long-lists-fill-a-mounts-memory.md) | mended |
| H360 | [A second import opens a user's directory to another](bug-H360-a-second-import-gives-a-directory-away.md) | mended |
| H420 | [A user's write by io_uring keeps a set-uid bit, if root opened the file](bug-H420-io-uring-keeps-set-uid.md) | mended |
| H501 | [A capability leads through a closed directory whose names are lent](bug-H501-a-capability-passes-lent-names.md) | mended |
| H580 | [A linked file tells a confined mount of another tree's quota](bug-H580-a-linked-file-names-another-trees-quota.md) | mended |
| H1310 | [Root's commands follow a user's symlink](bug-H1310-commands-follow-a-users-symlink.md) | mended |
| H1311 | [`import --listing` opens a file to its group](bug-H1311-a-listing-opens-a-file-to-its-group.md) | mended |
| H1314 | [After a listing, `import --tree` gives one user's directory to another](bug-H1314-a-listed-directory-goes-to-another-owner.md) | mended |
| H1403 | [The status page and limited credentials are shown the paths of quotas](bug-H1403-the-status-shows-the-paths-of-quotas.md) | mended |
| H1410 | [In an overlay, strangers read and write a file of mode 600](bug-H1410-an-overlay-judges-by-the-mode-before-a-list.md) | mended |
| H1411 | [Without `default_permissions`, strangers get past modes and the sticky bit](bug-H1411-a-shared-mount-without-the-kernels-checks.md) | mended |
| H1412 | [In an overlay, a user's write keeps a file set-uid root](bug-H1412-a-write-in-an-overlay-keeps-set-uid.md) | mended |
| H1415 | [Another node's rename of a file strips its bind](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md) | partly mended |
| H1416 | [Clearing set-id bits undoes another node's `chmod`](bug-H1416-clearing-set-id-undoes-a-chmod.md) | mended |
| H1420 | [A bind is lost if its old directory leaves too](bug-H1420-a-bind-is-lost-with-its-old-directory.md) | mended |
| H1421 | [`.snap` on a mount with `root=` shows what lay in a closed home](bug-H1421-snap-of-a-moved-root-opens-a-closed-home.md) | mended |
| H1520 | [A revoked monitor is trusted by all that dial it](bug-H1520-a-revoked-monitor-is-trusted.md) | open for a program of the C library that has just started, and while the data pool is silent. The rest is mended |
| H1524 | [A capability leads through a closed directory whose check is slow](bug-H1524-a-slow-check-lets-a-capability-through.md) | mended |
| H1702 | [A bound file with other links becomes writable after a rename](bug-H1702-a-bind-of-a-file-with-other-links-is-lost.md) | mended |
| H1707 | [An overlay misses an access list that follows a truncation](bug-H1707-an-overlay-misses-a-list-after-a-truncation.md) | mended |
| H1751 | [A hostile client can use up room and time](bug-H1751-what-a-hostile-client-can-use-up.md) | **partly mended** |
| H2052 | [Another node's rename strips a chrooted job's binds](bug-H2052-a-rename-strips-a-chrooted-jobs-binds.md) | mended |
| H2205 | [A hostile client can make one of a rank's turns too long](bug-H2205-a-hostile-replay-overruns-a-turn.md) | mended in the simulator's check |
| H2322 | [A program under `.snap` runs only if its caller may read it](bug-H2322-a-program-under-snap-needs-to-be-readable.md) | mended |
| H2300 | [A removed list still lets its user in](bug-H2300-a-removed-list-still-lets-its-user-in.md) | mended |
| H2802 | [`seal` and `fs` fail in the administrator's own folder](bug-H2802-seal-asks-for-a-clients-credential.md) | mended |
| H3102 | [An old mode decides when the helper cannot run](bug-H3102-an-old-mode-decides-when-the-helper-fails.md) | mended |
| H3157 | [A fetch leaves private files open to everybody](bug-H3157-a-fetch-opens-private-files.md) | mended |
| H3201 | [A move on a busy node strips a container's read-only bind](bug-H3201-a-move-on-a-busy-node-strips-a-bind.md) | mended |
| H3204 | [A refused look-up strips a container's read-only bind, on Linux 6.1 and 6.12](bug-H3204-a-refused-look-up-strips-a-bind.md) | mended |
| H3205 | [Four other answers detach mounts](bug-H3205-other-answers-detach-mounts.md) | mended |
| H3206 | [An overlay opens a closed directory on a sealed tree's own mount](bug-H3206-an-overlay-opens-a-closed-directory.md) | mended |
| H3209 | [`.snap` follows a user's old symbolic link on a mount with `root=`](bug-H3209-snap-follows-an-old-symlink.md) | mended |
| H3211 | [A directory comes back to an older entry, which lacks its bind](bug-H3211-an-older-entry-lacks-the-bind.md) | mended |
| H3212 | [The C library links a stranger's private file](bug-H3212-the-library-links-a-strangers-file.md) | mended |
| H3213 | [Two groups' rights add up to changing a directory](bug-H3213-two-groups-rights-add-up.md) | mended |
| H3214 | [Taking a lent name back detaches mounts, on an old kernel](bug-H3214-a-recall-by-notice-detaches-mounts.md) | mended by reading |
| H3215 | [A swap of two directories strips a read-only bind](bug-H3215-a-swap-strips-a-bind.md) | mended |
| H3307 | [An import gives a file the rights of its former link](bug-H3307-import-gives-a-former-links-rights.md) | mended |
| H3308 | [An import undoes a `chmod` that is made while it copies](bug-H3308-import-undoes-a-chmod.md) | mended, but for a change in the instant before an update of attributes |
| H3312 | [`credential revoke` confirms a name that cannot exist](bug-H3312-revoke-confirms-an-impossible-name.md) | mended |
| H3320 | [An import after a listing undoes users' work](bug-H3320-import-after-a-listing.md) | partly mended |
| H3427 | [In a rootless container, the C library acts as the cluster's root](bug-H3427-the-library-is-root-in-a-rootless-container.md) | open |
| H3428 | [A holder whose clock is ahead shuts a node out, and is never replaced](bug-H3428-a-fast-holder-shuts-a-node-out.md) | open |
| H3429 | [A mount that started with a slow clock hangs at its credential's end](bug-H3429-a-mount-that-started-behind-hangs.md) | open |
| H3430 | [A mount that has stopped at its credential's end holds others up](bug-H3430-an-ended-mount-holds-others-up.md) | open |
| H3431 | [The status page has no login, and the authority cannot be rotated](bug-H3431-the-status-page-has-no-login.md) | open |
| H3432 | [With `-o noacl`, a few answers go by a wider mode than the true one](bug-H3432-noacl-shows-a-wider-mode.md) | open |

### I. Checks that could not see a defect
| | Bug | State |
|---|---|---|
| I2 | [Chaos's clock jumps never reach a state machine](bug-I2-clock-jumps-never-arrived.md) | mended |
| I3 | [The simulator's judge misses an eviction in a holder's last step](bug-I3-an-eviction-in-the-last-step.md) | mended |
| I4 | [The simulator excuses too many lost writes](bug-I4-simulator-excuses-lost-writes.md) | mended |
| I5 | [The simulator lets a client's open files be purged for ever after one eviction](bug-I5-simulator-excuses-purged-files.md) | mended |
| I6 | [The simulator's faults step round an unreachable holder](bug-I6-faults-that-stepped-round-g1.md) | mended |
| I7 | [Chaos excuses any error near a full store](bug-I7-chaos-excuses-a-full-store.md) | mended |
| I8 | [Three tests of faults prove little, or depend on luck](bug-I8-planted-breaches-that-prove-little.md) | mended |
| I9 | [Some tests had become weaker](bug-I9-tests-that-had-become-weaker.md) | partly mended |
| I10 | [The fuzzer of the rank map panics, by an overflow](bug-I10-rank-map-fuzzer-overflows.md) | mended |
| I11 | [`rankfs chaos` fails on a busy machine, by its bystanders' waits](bug-I11-bystanders-wait-in-chaos.md) | **partly mended** |
| I12 | [One test stalls the others for 45 s](bug-I12-one-test-stalls-the-others.md) | mended |
| I13 | [A run of `bench programs` did not count, once](bug-I13-a-run-of-programs-did-not-count.md) | **partly mended** |
| I14 | [Chaos blames rankfs for an eviction that its client could not hear of sooner](bug-I14-chaos-blames-a-client-that-could-not-hear.md) | mended |
| I15 | [Chaos can come to no verdict after many kills of all the clients](bug-I15-chaos-cannot-judge-many-dead-clients.md) | mended |
| I20 | [Chaos lets a full store or an eviction excuse too much in a sealed tree](bug-I20-faults-excuse-too-much-of-sealed-trees.md) | mended |
| I21 | [The suite's short runs of chaos can fail by doing too little](bug-I21-short-runs-may-do-too-little.md) | mended |
| I40 | [A short stall of the store calls a handover off, and its command waits on](bug-I40-a-stall-calls-a-handover-off.md) | mended |
| I41 | [Tests that a slow disk or a neighbour could fail](bug-I41-tests-that-a-slow-disk-could-fail.md) | mended |
| I42 | [Two judges excuse an ended session that no fault explains](bug-I42-judges-excuse-ended-sessions.md) | mended |
| I43 | [Another cluster takes the port of a test's stopped node](bug-I43-a-test-loses-its-port.md) | mended |
| I300 | [The simulator's judge blames an eviction after a broken path and a pause](bug-I300-the-judge-counts-too-little-silence.md) | mended |
| I301 | [Other tests' programs commit a part of a test's write](bug-I301-a-test-forbids-a-part-that-fits.md) | mended |
| I430 | [The simulator's judge takes old news for a second eviction](bug-I430-the-judge-hears-of-one-eviction-twice.md) | mended |
| I480 | [A test races its own pause](bug-I480-a-test-races-its-own-pause.md) | mended |
| I540 | [A step that a rank refused to carry counted as carried](bug-I540-a-refused-step-counts-as-carried.md) | mended |
| I580 | [A test tears a segment that has ended](bug-I580-a-test-tears-a-segment-that-has-ended.md) | mended |
| I581 | [A test expects a shadow that goes by itself](bug-I581-a-test-expects-a-shadow-that-goes.md) | mended |
| I1510 | [Cases of lost writes passed without losing any](bug-I1510-cases-that-staged-no-loss.md) | mended |
| I1511 | [Chaos takes a long job for a call that still waits](bug-I1511-chaos-takes-a-long-job-for-a-hang.md) | mended |
| I1906 | [Two cases starve all others that are run by hand](bug-I1906-two-cases-starve-the-run-by-hand.md) | mended |
| I1909 | [The race tester's control fails by chance](bug-I1909-the-race-testers-control-fails-by-chance.md) | mended |
| I2204 | [Tests of the benchmarks fail if a rank stalls for a fifth of a second](bug-I2204-a-benchmarks-test-has-a-fifth-of-a-second.md) | mended |
| I2206 | [The race tester fails rankfs for a page that Linux clears](bug-I2206-the-race-tester-blames-a-page-that-linux-clears.md) | mended |
| I2207 | [A13's case fails if a reply is not early](bug-I2207-a-case-counts-on-early-replies.md) | mended |
| I2444 | [The cases that imitate an older kernel run as on a new one](bug-I2444-cases-of-older-kernels-run-as-on-a-new-one.md) | mended |
| I2680 | [Three cases that failed once each, under load](bug-I2680-three-cases-that-failed-under-load.md) | mended. The first two were mended from reading, and not reproduced |
| I2684 | [A seed in which a stale error spoils an opening](bug-I2684-a-seed-with-a-spoilt-opening.md) | mended |
| I2860 | [`scripts/test-page` stops at a lint of the metrics](bug-I2860-promtool-dislikes-a-counters-label.md) | open |
