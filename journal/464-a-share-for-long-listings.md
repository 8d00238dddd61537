# 464. A share for long listings

**Problem.** A rank gives each session a turn. A listing is one page of 1,024 names after another, so among 4,000 busy clients each page waited for all of them. A directory that they were filling grew faster than it could be listed.

**Choice.** Every page but a listing's first is in one share of its own, as sealed readers are (`rank/src/tasks/mod.rs`). All listers together then get at most as much of the rank as all other sessions do. A limited credential keeps its own share.

`rankfs fs ls` began 4 s into `bench mdtest --only shared --ranks 1 --clients 4000`, on 8 idle cores and the local store, without LTO. The builds ran in turn.

| | Names a second | The listing ended after, s | Creates a second |
|---|---|---|---|
| Before | 10,900; 11,200; 11,100 | 22; not in 25; not in 25 | 19,200 to 27,200, in the last ten seconds |
| After | 47,500; 43,600; 40,500 | 2.6; 2.8; 2.8 | 20,400 to 21,700, in the first five |

The creators' figures are of different moments, so they do not measure what the change costs them. A prototype had cost them up to a fifth.
On five cores of a busy machine the gain was lost in the noise: 11,600, 25,200 and 12,100 before, and 18,800, 29,000 and 12,400 after.

**Test.** `a_long_listings_next_page_does_not_wait_for_every_other_session`.
