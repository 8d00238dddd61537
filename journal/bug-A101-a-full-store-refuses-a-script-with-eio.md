# A101. On a full store, a script's changes are refused with EIO

State: mended

**How it showed.** In seed 156116 of [journal 156](156-an-outside-check-after-the-second-mends.md), the data pool was full, and 84 calls failed with EIO on a mount that had not been evicted.

**Cause.** If a program's writes are lost and only its exit gets the error, its job's next changes are refused, so that a script does not go on to remove the input. That refusal was always EIO, which means an eviction or damage.

**Mend.** It is ENOSPC if that is why the writes were lost (`mount/src/ops/contents.rs`).

**Test.** The case `a_full_store_refuses_a_script_with_eio`.

**Cost.** None.

**Review.** One more refusal gave EIO for a full store: [A107](bug-A107-full-store-fails-an-overwrite-with-eio.md). `syncfs` reports such lost writes as EIO too, which was left.

**Since then** a full store drops no accepted byte, and this mend has gone with the loss that it dealt with ([journal 164](164-a-full-store-drops-no-byte.md)).
