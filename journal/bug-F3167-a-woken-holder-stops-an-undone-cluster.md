# F3167. A holder that wakes after an undoing stops its rank for good

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A holder's machine was suspended while its restore was undone. After it woke, every successor of that rank was fenced at once.

**Cause.** An undoing takes the epochs back, so the sleeper's was the highest, and a renewal of its lease raised the fences. By reading, a standby with an old order would have sealed the manifest, and a listing for garbage would have doomed the tables.

**Mend.** A server stops when it meets a fence or a manifest of an earlier generation than its own. It looks before it seals anything, and after each listing. To go on above the undone epochs was no option, since a new generation ends every session and snapshot.

A standby that freezes in the one round trip between that look and its seals, and stays so through the undoing, would still raise them. That was not staged. A lower bound in the store's `seal` would end it, but would refuse objects that were put back by hand.

**Test.** The case of F3167, which fails on 0.3.0, and `a_server_of_an_undone_restore_claims_nothing_and_finds_no_garbage`.

**Cost.** One more read in each takeover, only on a cluster that has been restored.
