# C2202. In a forked child, the C library's threads take signals

State: mended

**Found by.** The tester of [C1905](bug-C1905-the-librarys-threads-take-signals.md)'s mend, which is a model, on real processes.

**How it showed.** A child disconnected its parent's client, connected for itself, and blocked SIGTERM while it wrote. The signal killed it, and the accepted write was gone.

**Cause.** That first call started the child's threads before its first step, and only steps ran with signals blocked.

**Mend.** They are blocked for the whole call, by [C2201](bug-C2201-a-handler-meets-the-call-that-it-interrupted.md)'s mend.

**Cost.** None of its own.

**Test.** `a_child_that_has_dropped_its_parents_client_can_block_a_signal`, which failed before.
