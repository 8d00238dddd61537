# G19. A sound holder is replaced by a standby that nobody can reach

State: mended

**How it showed.** Two standbys had their ports shut, as on one machine with a firewall. Rank 1's holder died and one of them got its rank. At once the other got rank 0, whose holder was sound, so both ranks were down. The mend of [G1](bug-G1-a-holder-that-nobody-reaches.md) brought this.

**Cause.** Rank 0's holder had no path to its new peer. Beacons list only doubtful paths, and standbys do not call on each other, so the second standby's path to that peer passed for steady before anybody had tried it.

**Mend.** A path to a peer counts as steady only once that peer's beacon says that it holds a rank. From then on it calls on the standbys.

**Test.** `unreachable::a_sound_holder_stays_when_its_peer_is_succeeded_by_one_of_two_standbys_that_nobody_reaches`.

**Cost.** None known.

**Review.** On real processes, both standbys had their ports shut and rank 1's holder was killed. Rank 0 stayed where it was, and a job on it waited 0.1 s at most.
