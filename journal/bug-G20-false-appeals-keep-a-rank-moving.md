# G20. A read-only credential keeps a rank moving

State: mended

**How it showed.** One read-only credential, at more addresses than the rank had other nodes, appealed against each holder in turn. The rank moved ten times in ten tries. The mend of [G1](bug-G1-a-holder-that-nobody-reaches.md) brought this.

**Cause.** The argument that moves come to an end took every appeal to be true.

**Mend.** If only credentials with limits appeal, a server that clients have turned out in the last ten minutes gets the rank only if it cannot reach the holder either. A liar still gets one move for each standby in that time, since nothing tells it from many nodes that share a credential.

**Test.** `unreachable::limited_credentials_cannot_keep_a_rank_moving`.

**Cost.** A field in beacons. If all clients have limits, and lose their paths to every server in turn, they may wait up to ten minutes for the first to be tried again. They are not evicted meanwhile, and `rankfs rank fail` moves the rank at once.

**Review.** Six credentials, some read-only and some squashed, shut themselves off from each holder in turn, ten times. The rank moved twice, once for each standby.
