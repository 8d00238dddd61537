# G3410. `status` says healthy while a mapping waits for room in `TMPDIR`

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** The mount's `TMPDIR` was full, and a job read 400 MiB through a writable mapping. After it had waited 25 s for one page, `status` was healthy, and only the mount's log told of it. That breaks promise 19a.

**Cause,** by reading. `await_room` (`kernel-cache/src/pages/originals`) waits outside the client's state machine, which alone reports slow calls. The mount's other waits of its own may be as unseen.

**A mend to try.** Report it as a slow call, with its cause. None has been built.

**Test.** `status_is_not_healthy_while_a_mapping_waits_for_room_in_tmpdir` is expected to fail.
