# E1227. Three panics depend on what is stored

State: mended

**Found by** a reviewer (a model), by reading. No trigger is known.

**How it showed.** It has not. Each would have aborted one successor after another.

**Cause.** A pack's count that is too low, a record of over 16 MiB and a strange key between two chunks were all taken for impossible.

**Mend.** The pack is kept for good, and that is logged. The record stops its rank as damaged, before it reaches the journal or a witness. The key gives EIO for that file.

**Test.** `a_wrong_count_keeps_its_pack_and_stops_nothing`, and `a_record_that_no_append_could_take_stops_only_its_holder`.

**Cost.** Such a pack is never freed.

`a_scan_that_stops_at_anything_but_a_chunk_reports_damage` calls the function that reads such a key. Writing it showed an overflow after the highest index, which now gives EIO too.
