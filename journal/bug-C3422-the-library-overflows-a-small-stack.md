# C3422. The C library overflows a small stack

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** `rankfs_connect` gave SIGSEGV on a thread with 64 KiB of stack, and other calls on 32 KiB. The header asks for no size.

**Cause,** by reading. Calls run on the caller's stack (`capi/src/threads.rs`).

**A mend to try.** Switch to a stack of the library's own for each call. None has been built.

**Test.** `a_thread_with_a_small_stack_can_use_the_library` is expected to fail.
