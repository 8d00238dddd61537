# D11. A removed tree is never freed, if it left a confined mount's path first

State: mended

**How it showed.** Root moved a tree out of the path, and removed it. It stayed for as long as the mount did.

**Cause.** The mount learnt of a removal by reading the top, which it was now refused.

**Mend.** The census tells it.

**Test.** The case `retired_tree_stays_for_a_confined_mount`.

**Cost.** None known.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
