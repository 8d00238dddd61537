# B36. A write that a full store refused fails readers after room is back

State: open

**How it showed.** It came with the mend of [B40](bug-B40-a-refused-write-vanishes-before-its-error.md). A full store refused a logger's append, and the logger idled. Room came back, and another node appended
sound bytes in that place. The logger's node could not read them.

**Cause.** A read of the refused place fails until the writer has been told, whatever is written there since. The file also keeps the refused size on that mount.

**Mend.** None has been tried. Ending the error at another client's change would bring B40 back for every shared file, and that gave wrong answers where this gives errors. A mend needs to know which bytes
have been written again. Meanwhile have the writer write, sync or close, or read on another node.

**Test.** The case of B36, which is expected to fail. Since the mend of A45 an append gets its error at once, so the case now writes at an offset.

**Cost.** None.
