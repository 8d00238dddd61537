# A222. An eviction with no server fault loses the writes that were uploaded and not committed

State: mended

**How it showed.** Of unsynced writes, 1 MiB came through an eviction and 16 MiB did not.

**Cause.** Blocks belong to the session that reserved their ids, and the client had let go of their bytes.

**Mend.** [Journal 165](165-keeping-bytes-until-their-commit.md).

**Test.** `evicted_mount_loses_no_unsynced_byte`, the script `an_eviction_loses_no_uploaded_byte_and_no_record_lands_twice`, and the breach `StrandedBlocksAreLost`.
