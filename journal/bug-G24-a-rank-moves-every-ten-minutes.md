# G24. A rank goes back and forth every ten minutes

State: mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md), no client reached one server, and another holder did not reach the only other. Every ten minutes the rank went back to the first for its peer's sake, and its jobs stood still until their appeals had moved it again.

**Cause.** Clients did not call on standbys, so only a try showed whether they reached one again.

**Mend.** If a server that clients have turned out would suit a rank's peers, the map says that it is on trial. That rank's clients then connect to it every 4 s. It gets the rank only once it hears over half as many nodes as the holder does, and still not within ten minutes of being turned out.

**Test.** `unreachable::a_rank_goes_back_to_a_server_that_its_clients_turned_out_only_once_they_reach_it` in the simulator. It replaces one that allowed three moves where it allows one, and an expected failure. The case `rank_goes_back_to_a_server_that_clients_cannot_reach` takes twelve minutes on real processes.

**Cost.** The rank map has format 4. While a trial lasts, each of the rank's clients dials every 4 s. Not measured. The map keeps the last 64 takeovers, so after that many others a server is tried once more without a trial.

**Tried and failed.** The first mend only made the pause between tries grow sixfold. Jobs still stood still at each, and a path that had been mended could go unused for a day and a half.

**Review.** This was of the first mend. With two of three holders shut off from the clients and the third cut from one of them, beside one, two or three standbys, each of the two ranks moved once in 25 minutes. It found [G33](bug-G33-a-turned-out-server-is-the-next-successor.md).

**Review.** Of the second mend. The case was written for it: the rank moved once, and went back when the path was mended. The program from before moved it three times. The one test demands all that the two before it did, and more.
A rank map of format 3 is named as such by each monitor's log, `status` and `check`, and the older program then still served it. `rankfs up` had said nothing after a minute. The backup's index had not got a new version: see [G35](bug-G35-the-backups-index-kept-its-version.md).
