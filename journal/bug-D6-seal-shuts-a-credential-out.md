# D6. A seal shuts a confined credential out of its own path

State: mended

**How it showed.** A credential was confined to a directory of a tree. Once the tree was sealed, it was refused the way there.

**Cause.** A step through a sealed directory is another query than a look-up, and was allowed only inside the path.

**Mend.** A query for one sealed name is judged like a look-up. Pages are still refused above the path.

**Test.** `sealing::a_credential_reaches_its_path_inside_a_sealed_tree_and_nothing_else` in the simulator, and the case.

**Cost.** None known.

**Review.** A credential was confined to a directory two levels inside a sealed tree that spans two ranks. Its mount read on, also after both holders were killed. Names beside its path, present or not, and the listings above it were refused.
