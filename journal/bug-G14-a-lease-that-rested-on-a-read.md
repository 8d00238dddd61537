# G14. A deposed holder answers with old contents behind a firewall

State: mended

**How it showed.** A firewall refused the connections of a machine that had a holder, an OSD and a mount. The holder was replaced, and for 12 s went on answering with contents that had since changed.

**Cause.** It kept its lease by reading a fence. After a refusal, Ceph replaces an OSD without outwaiting that one's lease on reads, so the OSD beside it went on answering from an unsealed copy.

**Mend.** It seals the fence again with its own epoch. That is a guarded write, which needs every copy, so it cannot succeed on an OSD that has been replaced. No setting of Ceph's comes into it.

**Test.** `fencing::a_holder_that_can_only_read_the_store_has_no_lease`, and the case `deposed_holder_answers_behind_a_firewall`. `rankfs chaos` now also refuses connections (`refusing-zombie`, `refusing-partition`), though none of its OSDs shares a holder's machine.

**Cost.** Availability. A silent OSD now holds up every fence that it has a copy of at once, where reads went on for a few seconds. With three copies on three hosts, the whole rank waits until Ceph gives up on it.
With three on eight, all eight fences hang about once in 2,500 ranks, by reckoning. Not measured. Ceph still chooses where the fences lie.

**Review.** Reading both stores' `seal` showed that it always sets the epoch on Ceph, so that even an unchanged one needs every copy. Three ways to spare a rank on three hosts were thought through, and none is sound at a fair price:
- Reading most of the fences. One machine may have the primary of all eight, as it had of seven here, and a client of Ceph cannot choose.
- A lease from the monitors. An answer would then be right only if they are, which a stray monitor is not.
- A lease from the witness. A holder and its witness can be cut off together, so a successor that finds no witness would have to outwait that lease, which must be as long as Ceph takes to give up on a disk.
