# D2. The owner of a tree's top destroys others' files in it

State: mended

**How it showed.** Root sealed a user's directory with another's private files inside. The user could then remove the whole tree.

**Cause.** Removal looked only at the owner of the top.

**Mend.** It also takes being the sealer, who is known to own every inode, or root.

**Test.** `sealing::the_owner_of_a_top_cannot_remove_what_root_has_sealed` in the simulator, and the case.

**Cost.** What root has sealed only root can remove, even if one user owns all of it.

**Review.** It was read for a way to pass for the sealer. Every step names the caller as its sealer, a mark matches only the whole of a seal's name, and another user's attempt begins afresh. So nobody can finish root's attempt and then remove the tree. That was not staged.
