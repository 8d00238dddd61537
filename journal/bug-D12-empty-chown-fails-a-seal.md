# D12. A stranger's empty `chown` fails every seal

State: mended

**How it showed.** A user called `chown(-1, -1)` on a file of the tree over and over.

**Cause.** That needs no permission, and voided the seal like any change.

**Mend.** A change of no attribute leaves an unfinished seal alone. It moves only the ctime, which the tree does not show. A finished seal still refuses it.

**Test.** `sealing::a_strangers_empty_change_leaves_a_seal_to_be_published` in the simulator, and the case.

**Cost.** None known.

**Review.** A stranger tried 18 things over and over during a seal, such as the empty `chown` on directories, links and another rank's file, locks, refused changes and seals of its own. Each seal succeeded at the first try, and both mounts showed the same attributes.
