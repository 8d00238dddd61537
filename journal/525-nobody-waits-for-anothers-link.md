# 525. Nobody waits for another's link to a popular file

**Problem.** With [one trip for a commit](524-the-bookmark-beside-the-append.md), a link within one rank still took 164 ms where a rename took 79, with writes of 40 ms. Every job links the same few references, so their counts are nearly always in an undurable record.

| Who waited for that | Why |
|---|---|
| The look-up before a link or an unlink | It read the counts, found that they could not be cached, dropped them, and still depended on them |
| `stat` | Nobody may see what a crash could undo |
| The vote of the file's rank, for a link or an unlink from another | A mix of the two was never [early](217-early-votes.md), lest replays in another order take the count to zero. Under load there is always a mix |

## The design
The rank keeps a popular file's **former counts**: what they were before each undurable link or unlink that nobody has been told of (`rank/src/coherence/former_counts.rs`).

- **A reader** gets the oldest that goes with all else that it has read. Those changes have not been answered, so it simply comes before them. If it found the file by a name that is not durable, it waits for that, and its count includes it.
- They are never cached, since the changes after them have had their revokes already.
- Any other change of the counts ends the series, as does a link that is answered early. A listing reads many files, and waits as before.
- **A vote** is early if the durable count is greater than all the unlinks that are undurable, prepared or being voted on. The file then keeps a name in any order.

Nothing that is stored or sent has changed.

## What it gains
A step of `kestrel --ranks 8 --spread 8 --clients 64 --rate 0`, on the local store with writes of 20 ms give or take half. Release builds without LTO, in turn, on 8 cores of a quiet machine:

| | Milliseconds | Writes in a row |
|---|---|---|
| `ca9f7bac` | 383, 364, 373 | 18.2 to 19.2 |
| With this and 524 | 195, 198, 198 | **9.8 to 9.9** |

An earlier prototype of 524 alone gave 276. This alone, in `silent --ranks 2 --clients 200 --rate 4000` before any fault, with writes of 40 ms. One run each of the tests' build, on three cores of a busy machine:

| Typical call, ms | 524 | With this |
|---|---|---|
| Link | 164 | 81 |
| Unlink | 141 | 82 |
| `stat`, and its slowest 1% | 6.2, 106 | 1.3, 9.9 |

The first run's machine was busier, which explains much of the typical `stat`. The reader's rule and the vote's were not timed apart.

## What is left
- A link across ranks is two commits, for [the reason in 316](316-three-shorter-links.md).
- A commit takes about 1.7 writes: half of the append that is in its way, and then the slower of two. Several appends at once would save the half. RADOS keeps them in order, but the local store and the simulator do not, and it would add to the OSDs' work. It was not built.

## Tests
`models/src/popular_links.rs` checks the vote's rule in 326,149 states, and catches two flaws. I wrote it after the code. The reader's rule has no model: `sim/popular_files.rs` has its scripts, one of which notices `FormerCountsAfterAReply`, and the simulator judges every count in random runs.
