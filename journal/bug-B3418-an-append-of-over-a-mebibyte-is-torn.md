# B3418. An append of over 1 MiB is torn by another node's

State: open

**Found by** a tester, which is a model, for journal 542.

**How it showed.** An append of 1.5 MB had another node's lines inside it. In the case, eight of 4 MiB left 37 pieces. Every byte is there, but a reader of records cannot use them. Promise 24 names no size, and only the guide to compatibility had this limit. Through the C library it is 16 MiB.

**Cause,** by reading. The kernel cuts a long write into requests. The mount joins the parts of a call only up to 1 MiB, which is the most that one append carries, and commits the rest as further appends.

**A mend to try.** Keep other nodes from writing the file until the call's last part has come, as for io_uring ([B12](bug-B12-long-appends-are-torn.md)). Or upload the parts as blocks, and append their extents in one commit. None has been built.

**Test.** `an_append_of_several_mebibytes_is_not_torn` is expected to fail.
