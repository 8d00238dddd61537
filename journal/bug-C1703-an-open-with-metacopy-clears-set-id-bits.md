# C1703. With `metacopy`, an overlay's `open` clears set-id bits

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** An owner opened a set-uid program for writing, and wrote nothing. It lost both bits.

**Cause.** It came with the clearing of those bits by the thread's own rights. Such an overlay copies the bytes after the mode, and that was taken for the user's write.

**Mend.** An overlay's own copying clears nothing (`mount/src/ops/set_id.rs`).

**Cost.** A look at the stack for each write to a set-id file.

**Test.** The case `an_open_in_an_overlay_with_metacopy_keeps_set_id_bits`, which fails without the mend.
