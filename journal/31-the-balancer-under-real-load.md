# The balancer under real load

**The benchmark** runs the same skewed jobs twice: with their projects pinned by hand, and then with all on rank 0.
Unpinning the very subtrees that had been pinned would have been too easy, so there are four projects to a rank, and the
busiest is more than one rank's fair share.

**Small, it works.** In the simulator, twelve hot directories spread over three ranks within 12 s and then stay. With two
real ranks and 256 clients, 492 directories moved within 6 s and none in the next 48. With four and 1,024, 2,992 moved
within 10 s and the last by 70 s.

**Large, it misses by far.** With 15 ranks and 6,144 clients it had 11% of the pinned throughput after two minutes and
28% after three, and was still moving things (`docs/scale.md`).

**Why, as far as one run shows.** Those jobs have about 24,600 directories, and only 7 to 120 moved each second while
rank 0 was saturated; the pace rose as its load fell. The rest is from reading the code. A directory moves by a
transaction of its own, 64 at a time, and the next 64 wait for the slowest. Each must first revoke its clients'
capabilities, through the same saturated rank, where calls were waiting for up to 9 s. So moving is slowest exactly when
it is needed. My wrong guess was that choosing the subtrees would be the hard part.

**Since then** it has been mended: [43](43-moving-out-of-an-overload.md) has the causes, of which the barrier was only one.
