# G1760. Monitors refuse relayed replays of over 8 KiB

State: mended

**Found by** a tester (a model), on real processes. It came with [the mend of G29](415-replays-round-a-broken-path.md), and was never released.

**How it showed.** A node that reached only the monitors had made 200 files. Their directory stayed locked. By reading, [H22](bug-H22-intents-stay-locked.md)'s rule would have evicted the live node after ten minutes.

**Cause.** The transport refuses a client's long messages unless they are for a rank. The simulator has no frames, and the mend had been tested only there.

**Mend.** Relayed replays may be as long as requests.

**Cost.** None. A client could already make a monitor decode a long request.

**Test.** The case of G29.
