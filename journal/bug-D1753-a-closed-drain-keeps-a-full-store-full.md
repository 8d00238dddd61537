# D1753. A drain that has closed keeps a full store full

State: mended

**Found by** a tester (a model), on real processes. It came with the mend that makes migrations wait for room.

**How it showed.** A rank whose directories had been pinned away was drained on a full store. 80 MiB were deleted, and none were freed in 90 s.

**Cause.** The drain waited for room to pass its stubs on, and a rank that has closed lets no stub expire. [D1339](bug-D1339-a-drain-keeps-a-full-store-full.md) had assumed that nothing is left to move by then.

**Mend.** Stubs are passed on whenever an unlink would be allowed.

**Cost.** A few bytes of the reserve for each stub that does not lead to the heir.

**Test.** The case of D1753.
