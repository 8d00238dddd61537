# D13. A sealed file waits for a dead rank that has only its neighbour

State: mended

**How it showed.** A sealed directory had a hard link to a file on a rank that was down. Its other files could not be read.

**Cause.** A look-up fetches a page, with the attributes of all its files.

**Mend.** A rank refuses a page that needs a peer which it has lost. The client then asks for the one name, or lists the names alone.

**Test.** `sealing::a_sealed_name_does_not_wait_for_a_rank_that_has_only_its_neighbour` in the simulator, and the case.

**Cost.** Meanwhile each new name there costs two requests. A peer that hangs is given up after 3 s.

**Review.** On real processes, the other rank hung. After 3 s all 1,500 neighbours could be read, the listing was whole, and an absent name gave ENOENT. The linked file was read once its rank was back.
