# D18. A sealed file's link count and ctime stand still

State: closed: the rest is no wrong answer

**How it showed.** A sealed file was given a name outside its tree. That name showed two links, and the one inside still showed one. So `tar` or `cp -a` of both may store two copies.

**Cause.** A tree shows the count and the ctime that each file had when it was marked. That is what lets every client and kernel keep its attributes for good, with no capability and no lease.

**Mend.** None. A link outside can leave the tree as it was, or show inside it, or be refused, and each breaks something that is promised.
Refusing it, as Linux does for an immutable file, would stop package managers and workflow engines that link from a sealed tree, and the cleaning of a cache that a tree was linked from. Showing it only in pages that are fetched later would make nodes disagree.

**Tried and failed.** A mount was changed to let the kernel keep no attributes of a sealed file, and to ask for them as for any other. Both names then showed two links. It was taken out again, since it did more harm:
- With the tree's rank stopped, `cat` of a file that the node had read before hung, where it had worked. The kernel asks for the attributes to check each `open`. So every job that runs from that tree would stop with that rank, whatever subtree it works in.
- The tree no longer showed the same for good, which promise S1 and `the_kernel_keeps_a_sealed_tree_and_nothing_changes_what_it_shows` demand of link counts and ctimes too.
- A thousand warm calls of `stat` took 192 to 284 ms, and not 6 to 14. That is three runs of a lightly optimised build, on a very busy machine.

No cleverer cache avoids the first. A node that hears nothing from the rank cannot know whether the file has been linked, so it must either wait or risk an old count.

**Tried and failed again.** The other way to a true count is to let none change. So the ranks were made to refuse every change of a sealed file's links or ctime, by any name. Of the simulator's scripts for seals, two then failed:
the one in which a sealed file gains and loses names outside, and `a_file_in_two_sealed_trees_stays_sealed_until_both_have_gone`, since neither tree could be taken apart. That was taken out too.

The second shows that two promises exclude any mend. Let two sealed trees share a file, and remove one. By S5 that tree is freed, so the file loses a name. By S1 the other tree shows what it showed before. So that count is then old, however it is fetched.
Only a seal that copied each shared file would avoid this, and a file would then no longer be sealed under all its names, nor a tree be as cheap as its links.

**Test.** The case `sealed_files_link_count_stands_still`, which is expected to fail.

**Review.** Of the argument, by somebody else, from reading. It holds as long as trees may share files: the count of such a file cannot both stay as it was and follow the removal of the other tree.
Copying is not quite the only way out, since a seal could also refuse every file that has a name outside its tree, and every later link. That gives up the sealing of an environment that is linked from a package cache, which [the guide](../docs/environments.md) promises.
So what is shown is that no mend keeps the other promises, and not that none exists.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
