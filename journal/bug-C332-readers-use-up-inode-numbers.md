# C332. Clients that only read use up a rank's inode numbers

State: mended

**How it showed.** 200 runs of `rankfs fs stat /` took 200 of rank 0's ranges. A takeover took none. A rank with none left gives ENOSPC for anything new in its directories. The times below are worked out from [the limits](188-inode-numbers-of-53-bits.md).

| Sessions with one rank | 2^31 ranges: ranks 0 to 15 | 2^28: those after a restore | 2^27: ranks 16 to 143 | 2^24: those after a restore, or higher ranks | 2^17: the worst |
|---|---|---|---|---|---|
| 12,000 nodes that mount daily | 490 years | 61 years | 31 years | 3.8 years | 11 days |
| A million programs of the C library a day | 5.9 years | 268 days | 134 days | 17 days | 3 hours |
| One loop of `rankfs fs`, at the 38 a second that a debug build made on a busy machine | 1.8 years | 82 days | 41 days | 5 days | 1 hour |
| `rankfs fs` each minute on 12,000 nodes | 124 days | 16 days | 8 days | 1 day | 11 minutes |

So a site that only mounts is safe for years, unless it has over 16 ranks and five restores, or over 144 ranks and one. One that connects for each job or each probe is not.

**Found by.** A review of the short inode numbers.

**Cause.** One counter numbers both sessions and ranges, and short numbers leave room for fewer ranges.

**Mend.** A session gets numbers only as it makes changes: 256, then four times as many at each step, and whole ranges from its 16,384th change on (`rank/src/ledger/ranges.rs`). A reader takes none.
So a million short programs a day that each make one thing last ranks 16 to 143 for 94 years, or for 6 if each makes dozens, by calculation. The ledger gains two fields at its end, and the journal two edits. The old two are still read.

**Cost.** The change that needs new numbers is not answered early. That is a session's first, which had no intent anyway. One that has an intent gets its numbers [ahead](bug-G430-early-replies-end-with-a-sessions-numbers.md).

**Rejected.** Whole ranges for makers only would not help a site whose short programs each write a file. Giving back the rest of a range at a goodbye does nothing for programs that are killed.

**Still a limit.** The numbers are finite. A build with only 30 ranges on rank 0 showed what their end does: writes, links, renames, snapshots, backups and seals went on, and a pin ended the refusals. But the root cannot be pinned, so only a restore lets anything be made in `/` again.

**Test.** In `readers_use_up_inode_numbers`, one maker and 50 readers took 3,342,336 numbers, and now 256. `sessions_side_by_side_share_no_number…` checks the parts.

**Review.** Somebody else read this and attacked it, together with the mends of A323 and G480 to G482, for about 15 minutes. That found G430. With that mended, eight threads on two mounts made 36,000 files while all servers were killed five times, each near the end of a part. No number changed or came twice.
The changed tests are as strict.
