# F3159. A restore that does not fit stops all of Ceph

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A trial restore passed its pool's quota and the full ratio, and hung at the fail-safe limit. The original cluster could then not even delete.

**Cause.** It wrote everything with the reserve, which is `FULL_FORCE`, and never asked for the room.

**Mend.** It compares what is missing with the pool's room first. The copy for an undoing is written without the reserve. So are contents, a repair's too, until the pool refuses them, and then half the reserve at most. Tables may use a quarter of the reserve, since they come after the erasing.

**Test.** The case of F3159, on the local store, which fails on 0.3.0. The tester's script, on RADOS, passes.

The first mend gave contents none of the reserve. A tester found that a pool which jobs had filled could then not be restored, though nothing could delete there. That is `a_restore_puts_a_few_blocks_back_into_a_full_pool`.
