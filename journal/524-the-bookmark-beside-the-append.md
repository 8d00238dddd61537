# 524. The bookmark is written beside the append

**Problem.** Since [E2](bug-E2-older-copy-of-the-last-segment.md), a record was durable only after two writes in a row: its append, and then the bookmark's move.
A job's step waited for 19 writes, and [at full size](462-where-the-time-goes-at-full-size.md) a link took 133 ms where one write took 11.

## The options
| | Trips | |
|---|---|---|
| The bookmark trails, and nobody waits | 1 | An older copy that lacks the last 0.1 s passes. Not built |
| It leaves with the append, and has no bytes | 1 | A crash between the two looks like an older copy, and stops a sound rank. The model shows it |
| One object that has the frame | 1 | Built once, for E2. A swap names the position of the one before, so the next note must wait for it. A silent disk under it stops the rank |
| **Three objects, any one of which will do** | 1 | Kept |

## The rules
- A **note** says how long the journal is, and has the frame that is on its way. It goes to the idle slot that has had the fewest, and to a second if it is 50 ms later than twice the usual.
- A record is durable when its append and a note that covers it are back. Appends never wait for notes.
- A successor seals and reads the slots beside the fences. If the journal ends where the newest note's frame begins, or within it, it appends the missing bytes as they are and reads on. So handovers, rolling over and witnesses see only an append that landed just before the seal.
- If the journal lacks more, the rank stops. `check`, `journal verify` and a repair read the frame as if it had been appended.
- A frame of over 256 KiB is not written twice. Its note follows it, as before.
- The empty bookmark of an older store is still read, and no longer written.

**A trap.** A holder whose segment has gone back rewrites it from memory, unless the bookmark has gone back too, which means that the whole store has. A note beside the failing append would have wiped that evidence out.
So a slot that refuses a write is left alone until the journal has taken a later frame.

## What it gains
It was timed on a quiet machine only together with [525](525-nobody-waits-for-anothers-link.md) and [526](526-the-writes-of-a-takeover.md), which have the tables. By itself:

| | Before | After |
|---|---|---|
| Ten changes in a row, in the simulator, in trips to the store | 20.3 | Under 13 |
| A silent holder, with writes of 40 ms. Tests' builds on three busy cores, and the second is one run of two faults | 1.9 to 2.1 s | 1.75, 1.79 |

## What it costs
- Every small frame is stored twice. The number of writes is the same. The OSDs' time was not measured.
- A takeover seals three more objects, side by side with the others. If a crash has left a note ahead, it takes one more write.
- A slot keeps its frame until it is next written, so the last three appends of an idle or retired rank outlive its checkpoints.
- On the local store a swap took five syncs where an append takes two, which is probably why the first attempt was slower on a disk. It now remembers its own last head, and takes three. That was not timed.

## Tests
`models/src/bookmark.rs` has 218,220 states, and six flaws that it catches. My first version kept writes that a seal had doomed, and had a fourth holder. It had taken 18 GB when I ended it.
`database/tests/database/bookmark.rs` has the scripts, one of which notices `UnheededBookmarkFrame`.

The first attempt broke the tests that stall a journal, since a frame that reaches the bookmark is as good as appended. Those stall both now: `Objects::JournalsFrom` in the simulator, and `journal_folders` in the cases. Every planted breach is still noticed.
Slots take turns so that all three have folders for a case to freeze. Stalls by name leave the bookmark alone, so random runs have notes that are ahead.

| Changed | Why |
|---|---|
| `lost_history.rs` goes back by two frames, and a new script by one | One frame now comes back, and no longer stops the rank |
| `an_older_copy_of_an_earlier_segment_or_of_the_manifest_is_noticed` writes two more records | The same |
| `tear` in `damage.rs` removes the notes | Or the torn frame would be completed |
| A warm takeover may take six more operations | The slots' seals and reads, which are beside the fences' |
| `each_change_of_a_series_takes_one_trip` allows 13 trips again | It had 23 |
| `NoFence` also ignores the slots' seals | They would fence the old holder by themselves |
| `a_change_in_which_holders_were_killed_or_stalled_is_put_off_and_never_refused` allows 5% for the holder's clock | A pause of 40 s on a clock that is 2.5% slow takes 41, which was all its slack. I inferred that, and did not trace it |

Quicker commits also showed [G2580](bug-G2580-a-dead-node-costs-a-second-twice.md).
