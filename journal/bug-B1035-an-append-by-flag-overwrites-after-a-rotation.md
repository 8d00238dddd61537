# B1035. An append by `RWF_APPEND` overwrites lines after another node's truncation

State: mended

**How it showed.** It came with the mend of [B1021](bug-B1021-a-rings-overwrite-is-refused-beside-a-stat.md). After `copytruncate` elsewhere and a `stat` here, the next append went over the other node's synced line.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** An offset within `kept_length` counted as proof of a plain write. But a `stat` lowers the kernel's size, and the client's contents never hear of it.

**Mend.** That length is used only where the call is unknown, and only if it has been reviewed up to the file's present version.

**Test.** `an_append_by_flag_after_anothers_truncation_overwrites_nothing`, which fails without the mend.

**Cost.** One read of the file's core for such an unknown write. Not measured.
