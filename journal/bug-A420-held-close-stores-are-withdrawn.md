# A420. Closely spaced stores that are held for a full store are lost to another node's write between them

State: mended

**How it showed.** By reading, for A313, and then staged. A mapping stored to every fourth byte on a full store. Once there was room, another node wrote one byte between them, and none of the stores landed.

**Cause.** Such stores are joined with what the file has between them, and committed only if that has not changed. If it has, their caller joins them anew. But the caller had left with ENOSPC.

**Mend.** It waits for as long as they are held.

**Test.** `close_stores_outlast_another_nodes_write_between_them`.
