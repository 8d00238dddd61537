# G3404. A successor that is full of spare connections shuts its own clients out

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** There were two ranks, one standby and 600 nodes, and each server used 650 of its 1,024 descriptors. The holder died whose rank the standby did not follow. After 75 s, 445 nodes still could not connect, nor could the other rank. The other holder's death cost 1 s. That breaks promises 16 and 17, and is probably why servers ran out of descriptors at full size. The shipped units allow a million.

**Cause,** by reading. With no standby left there is no hint, and a client with no hint keeps its spare (`client/src/machine/spares.rs`), though that now leads to another rank's holder. The server never sheds spares (`rank/src/server/backlog.rs`). So it needs two descriptors for each client.

**A mend to try.** A server that takes a rank closes the spares for other ranks, and a full one closes spares first. None has been built.

**Test.** `a_successor_that_is_full_of_spare_connections_lets_its_clients_in` is expected to fail. It has 120 nodes and 256 descriptors.
