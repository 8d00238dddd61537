# G1327. A killed command holds up purges for ten minutes

State: mended

**Found by.** The outside checks of journals [159](159-an-outside-check-after-the-stop-and-the-lease.md) and [325](325-the-outside-check-of-the-final-code.md), which models ran.

**How it showed.** After `kill -9` of a command, `find --delete` waited, deleted files stayed in their quotas, and after a takeover `status` was not healthy.

**Cause.** Its sessions were treated as a silent node's, whose jobs an eviction would fail.

**Mend.** A command says what it is, and the ledger keeps that. An expiry does not ask it. After 45 s of silence it is evicted for the sake of deleted files too, or if it has been absent since a takeover.

**Review.** The first version evicted any command whose connection had closed. Another tester showed that this failed a living import which was cut off for 65 s, though nobody waited.

**Test.** The cases of G1327.

**Cost.** One more record for each session of a command. A living command that is cut off for 45 s can be evicted, if something waits for it.
