# F3159. A restore that does not fit stops all of Ceph

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A trial restore passed its pool's quota and the full ratio, and hung at the fail-safe limit. The original cluster could then not even delete.

**Cause.** It wrote everything with the reserve, which is `FULL_FORCE`, and never asked for the room.

**Mend.** It compares what is missing with the pool's room first. Contents and the copy for an undoing are written without the reserve, and so are a repair's contents. Tables may use a quarter of the reserve, since they come after the erasing.

**Test.** The case of F3159, on the local store, which fails on 0.3.0. The tester's script, on RADOS, passes.
