# D3. A refused import lands in `/`, where anyone can list it

State: mended

**How it showed.** An import into a sealed directory, below a private one, ended in `/` with its own name and mode.

**Cause.** Nothing looked at the seal until the tree had been taken in, when it is too late to fail.

**Mend.** The command refuses a sealed parent before it starts. If the parent is sealed or removed while it runs, the tree gets a name in `/` that says nothing, with root as its owner and mode 700.

**Test.** The case, and `a_tree_whose_parent_went_is_kept_from_others` among the tests of imports.

**Cost.** In that last event the top's own owner and mode are not kept.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
