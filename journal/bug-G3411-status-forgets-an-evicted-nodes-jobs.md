# G3411. `status` says healthy while jobs wait on their own paused or cut-off node

State: open

**Found by** the outside check ([576](576-a-record-of-the-last-code.md)).

**How it showed.** In seed 121 of the record, with silences of 52 s, `status` was healthy beside a silent node's waiting job. Promise 19a was then narrowed to leave that out, which is no mend.

**Cause.** Such a node cannot report its slow calls. A rank names it as silent after about 9 s, but only while it has a session. Once it has been evicted, nobody remembers it. The case's first form only paused a mount, and passed: with no lock that others wanted, it was still named after 70 s.

**A mend to try.** Have the monitors name a mount that has gone silent without unmounting, until it is back or an administrator has dismissed it. None has been built.

**Test.** `status_is_not_healthy_while_a_job_waits_for_its_paused_mount` is expected to fail.
