# B36. A write that a full store refused fails readers after room is back

State: mended

**How it showed.** It came with the mend of [B40](bug-B40-a-refused-write-vanishes-before-its-error.md). A full store refused a logger's append, and the logger idled. Room came back, and another node appended
sound bytes in that place. The logger's node could not read them.

**Cause.** A read of the refused place fails until the writer has been told, whatever is written there since. The file also keeps the refused size on that mount.

**Mend.** Bytes that the file has beyond its end at the time of the refusal were written later, and would have replaced the refused ones anyway. So a read that finds the whole place filled with those succeeds
(`client/src/contents/refused.rs`). A hole there still fails it.

**What that left.** A refused write over bytes that the file had. New extents there may be a compaction's copy of the old bytes, and the rank does not tell a client which. Ending the error at any other client's change would bring B40 back.
Have the writer write, sync or close, or read on another node.

**Test.** The simulator's script `what_another_client_adds_in_place_of_a_refused_write_can_be_read_and_a_hole_there_cannot`, and the cases of B36. `a_refused_overwrite_fails_readers_after_room_is_back` was expected to fail.

**Cost.** None.

**Review.** Someone who did not write it saw its case fail without it, and tried to make older bytes pass for later ones: another node added them after the writer had opened the file, and before its refused write. The read failed, as it must.

**Final mend.** A refused write is no longer dropped, so its place can be read ([journal 164](164-a-full-store-drops-no-byte.md)), and `refused.rs` is deleted. The open case passes, as does `refused_overwrite_can_be_read_throughout`.
