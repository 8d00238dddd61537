# 415. Replays that go round a broken path

**Problem.** After a takeover with no witness, a client's directories stay locked until it has replayed or is evicted. One that appeals to the monitors did neither ([G29](bug-G29-an-appellant-keeps-its-directories-locked.md)).
Nor did one that only said hello ([H22](bug-H22-intents-stay-locked.md)). Both had tests that were expected to fail.

| Option | |
|---|---|
| Evict it after 45 s | Built earlier. It loses a live client's changes for a server's fault |
| Deposits through another rank | Built earlier. It took 45 s, since reading the deposits closes them to everybody, and needs a session with such a rank |
| Monitors and standbys take deposits | On paper. It keeps the 45 s and the closing, and the monitor would have to know the rank's document |
| The client pushes its replays with each appeal | On paper. A holder that 6,000 clients cannot reach would get all their windows every 2 s, though it usually lacks nothing |
| **The holder asks, by the way that the vouching came** | Built. Only a session that owes replays is asked, and only the holder keeps a position |

A monitor passes on one answer for each question, so a client cannot fill its connection to the holder. The replays run as the client's own would, with the steps that they carried.
So the model of deposits, whose `Replay` step has no connection, needed no new rule. The last part stands for `Ready`.

That left a client which is heard, and whose replays arrive by no way. No rank can tell it from a hostile one. Evicting it after ten minutes was built, and undone, since that loses a live node's changes. `status` names it, and H22 stays open.
