# A221. `rankfs_disconnect` gives EIO for an ENOSPC that was already reported

State: mended

**Cause.** A sync of everything reported any lost write as EIO, which means an eviction or damage.

**Mend.** Nothing is lost by then ([journal 164](164-a-full-store-drops-no-byte.md)). It gives ENOSPC if bytes are still held, since they go with the client, and succeeds if they have landed or their file has been removed.

**Test.** `disconnect_says_that_held_bytes_found_no_room` and `disconnect_succeeds_once_the_refused_file_is_removed`.
