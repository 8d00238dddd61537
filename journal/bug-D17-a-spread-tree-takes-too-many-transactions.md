# D17. Removing a spread tree takes dozens of transactions for each directory

State: mended

**How it showed.** A sealed tree of 4,000 spread directories took 200,000 transactions to remove. In the simulator, on four ranks, 200 took 2,117 and 2,000 took 75,926.

**Cause.** Each empty directory left its parent by a transaction from its own rank, which read the parent's count to see whether it was the last. Up to 1,024 did so at once, and each commit made the others lose.

**Mend.** The order to remove an empty directory goes to its parent's rank, where siblings wait for each other's locks.

**Test.** `sealing::a_spread_tree_is_taken_apart_by_a_few_transactions_for_each_directory`, in which 400 take 917.

**Cost.** One more transaction for a directory that is not on its parent's rank.

**Review.** `sealing::a_spread_tree_goes_whole_through_a_takeover_and_a_drain` drains one rank and kills another's holder at eight stages of the removal, and every inode goes. 380 new seeds of sealing passed. By reading, the census that keeps a held tree whole comes before the changed step.
