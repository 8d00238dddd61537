# C3424. A child that is forked during another thread's first connection hangs

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** One thread made a program's first connection while another forked workers. Some workers' own `rankfs_connect` never returned.

**Cause,** confirmed by stacks. The child inherits a `Once` that is half done. Two stacks were in `PerProcess::get` (`store/src/per_process.rs`), and one in a `lazy_static` of `x509_parser`. The gate of C1518 covers only the start of librados.

**A mend to try.** Hold `fork` back during a process's first connection too, from handlers that are registered at load. None has been built.

**Test.** `a_child_that_is_forked_during_the_first_connection_can_connect` is expected to fail. It is a race, so it can pass by chance.
