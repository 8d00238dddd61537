# A421. A store that undoes a held one is lost

State: mended

**How it showed.** By reading, for A313, and then staged. On a full store a program filled a mapping, got ENOSPC from `msync`, and stored the old bytes again. Once there was room, the file had the first stores.

**Cause.** Only bytes that differ from a page's original are committed. A write-back that gave an error left the original as it was, though its bytes were held and landed later.

**Mend.** The original follows every write-back.

**Test.** `store_that_undoes_a_held_one_lands`.
