# D1756. A large file that a drain has half moved is not freed on a full store

State: mended

**Found by** a tester (a model), on real processes. `938540b6` has it too.

**How it showed.** The store filled during the move of a file with the rows of 32 GiB. Deleting that file freed nothing.

**Cause.** Its purge waits for its move, and that waited for room.

**Mend.** The move of a file with no name goes on whenever an unlink would be allowed. To call the move off would need a way to delete the half copy at the heir.

**Cost.** The rest of its rows, and the small writes in them, are copied into the reserve before they are freed.

**Test.** The case of D1756.
