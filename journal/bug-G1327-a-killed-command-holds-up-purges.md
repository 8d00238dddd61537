# G1327. A killed command holds up purges for ten minutes

State: mended

**Found by.** The outside checks of journals [159](159-an-outside-check-after-the-stop-and-the-lease.md) and [325](325-the-outside-check-of-the-final-code.md), which models ran.

**How it showed.** After `kill -9` of a command, `find --delete` waited, deleted files stayed in their quotas, and after a takeover `status` was not healthy.

**Cause.** Its sessions were treated as a silent node's, whose jobs an eviction would fail.

**Mend.** A command says what it is, and the ledger keeps that. An expiry does not ask it. If its connection has closed, it is evicted after 45 s whether or not anybody waits.

**Test.** The cases of G1327.
