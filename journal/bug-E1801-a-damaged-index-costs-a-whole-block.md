# E1801. A repair gives up a sound block for a damaged index

State: mended

**Found by** a model. The guide admitted it.

**How it showed.** With 16 bytes of a block's index garbled, unreadable or cut off, a repair gave up all the block's contents, though each byte of them could be read.

**Cause.** No segment can be verified without the index.

**Mend.** The index follows from the segments and the key, and the extent's digest proves the result. A repair makes it anew, for files and for snapshots, and pauses no rank. If a segment is damaged too, the digest cannot be met. The block's other bytes then cannot be verified, and are set aside and reported as before.

**Cost.** A repair reads such a block three more times.

**Test.** `a_block_whose_index_is_damaged_loses_nothing`, and `an_index_is_made_anew_only_from_sound_segments`.
