# E1757. The last release's daemons, started once on an upgraded store, stop every rank

State: mended

**Found by** a tester (a model), on real processes. It came with store format 14.

**How it showed.** After one `up` and `down` by `938540b6`, the new daemons served no rank, and said that they did not know format 14.

**Cause.** The store's format had risen and the rank map's had not. So the old monitors ran, their servers took the journals for damaged, and that was stored in the map.

**Mend.** The map's format is 7, with the same layout. Old monitors stop at it.

**Cost.** None.

**Test.** `the_maps_format_rises_with_the_stores`.
