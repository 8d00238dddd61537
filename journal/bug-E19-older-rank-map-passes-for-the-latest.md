# E19. An older rank map passes for the latest if no daemon remembers better

State: open

**How it showed.** A rank was added. With every daemon down, `rank-map` was replaced by a copy from before that. The cluster came
up `healthy`, and the added rank's directory gave ESTALE. That rank's objects stay in the store.

**Cause.** Only a running monitor or server can tell that the map has gone back. Nothing compares it with what the ranks have
stored.

**Mend.** None yet. A monitor could look for the manifest of the first rank that its map lacks. It must then still hear the
servers, since one that is running can put the newer map back, and today they send theirs only in answer to orders.

**Test.** The case `older_rank_map_after_every_daemon_has_stopped`, which is expected to fail.

**Cost.** None.
