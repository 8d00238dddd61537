# A107. On a full store, a buffered overwrite is given up with EIO

State: mended

**How it showed.** By reading, and then in a test of the client. A job had an overwrite buffered when a full store lost its other output unheard. The overwrite was rightly given up, but its `close` gave EIO, which means an eviction or damage.

**Cause.** The mend of [A101](bug-A101-a-full-store-refuses-a-script-with-eio.md) did not reach that refusal.

**Mend.** It has the error of the loss (`client/src/contents/commits.rs`).

**Test.** `a_buffered_overwrite_that_is_given_up_for_a_full_store_says_so` in `client/tests/machine/contents.rs`.

**Cost.** None.

**Review.** From reading only. Nothing was found.

**Since then** a full store drops no accepted byte, and this mend has gone with the loss that it dealt with ([journal 164](164-a-full-store-drops-no-byte.md)).
