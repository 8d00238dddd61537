# A221. `rankfs_disconnect` gives EIO for an ENOSPC that was already reported

State: mended

**Cause.** A sync of everything reported any lost write as EIO, which means an eviction or damage.

**Mend.** Nothing is lost by then ([journal 164](164-a-full-store-drops-no-byte.md)). It succeeds once the bytes have landed or their file has been removed, and [waits until then](bug-A314-disconnect-loses-held-bytes.md).

**Test.** `held_bytes_outlast_a_disconnect` and `disconnect_succeeds_once_the_refused_file_is_removed`.
