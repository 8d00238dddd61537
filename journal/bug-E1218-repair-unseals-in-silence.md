# E1218. A repair unseals a tree, and does not say so

State: mended

**Found by** a tester (a model), with `recovery/repair-unseals-a-tree.py`.

**How it showed.** The row of a sealed tree's top was lost. Root could then overwrite all its files, and the report spoke only of an owner and a mode.

**Cause.** Only that row says that a seal is published.

**Mend.** A lost directory that marks name as their top is reported under `seal`. It is not sealed anew: the seal may never have been finished, and a sealed top could not be given back to its owner. Until it is, only root can enter it.

**Test.** `a_lost_seal_is_reported_and_can_be_made_again`.

**Cost.** Only root can enter such a tree until an administrator has acted.
