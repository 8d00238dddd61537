# H1416. Clearing set-id bits undoes another node's `chmod`

State: mended

**Found by.** A model that attacked the mends.

**How it showed.** It came with the mend of [H1412](bug-H1412-a-write-in-an-overlay-keeps-set-uid.md). Root without `CAP_FSETID` wrote to a file of mode 4755 while another node ran `chmod 600`. The mode ended as 755 in over half of the tries.

**Cause.** The mount read the mode, and sent all of it back without those bits.

**Mend.** It asks the rank to clear only those bits (`SetAttr::clearing`). That is a value of the mode which no kind of file has, so the stored type is the same.

**Test.** The case `clearing_set_id_bits_undoes_no_other_nodes_chmod`, which fails without the mend.

**Cost.** None.
