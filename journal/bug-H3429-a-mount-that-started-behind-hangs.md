# H3429. A mount that started with a slow clock hangs at its credential's end

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A node mounted while its clock was a day behind, as at a boot before NTP, and the clock was then set right. At the credential's end its calls waited, where they should fail. `mount --state` said "serving" and `status` healthy, so the health check did nothing.

**Cause,** by reading. `note_refused_as_ended` (`net/src/credential/mod.rs`) asks the client's `Calendar`, which never believes a clock that was set forward. So calls wait for as long as the clock was once behind.

**A mend to try.** Once a daemon has refused it for its date, let the present wall clock agree too. None has been built.

**Test.** `a_mount_that_started_with_a_slow_clock_fails_at_its_credentials_end` is expected to fail.
