# I1906. Two cases starve all others that are run by hand

State: mended

**Found by.** A maintainer, in the first run of the group `by-hand`.

**How it showed.** For twelve minutes the machine's load was up to 2,800. Eight other cases broke or missed their limits meanwhile, and so did all other work on it.

**Cause.** The overload cases of G461 and G470 each start four busy loops for every core. Only G533's was marked as starving the machine.

**Mend.** Both have that mark, so they are in no group, and are run by their names.

**Cost.** `scripts/test-by-hand` no longer runs them.

**Test.** None.
