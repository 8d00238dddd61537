# H26. Certificates never expire

State: mended

**How it showed.** A new credential was valid until the year 4096.

**Cause.** It was given no end, since a wrong wall clock could then have stopped the cluster.

**Mend.** `credential issue` ends a client's certificate after ten years, or after `--days`. Servers and monitors refuse it from then on, and close the connections that it has.
A daemon judges by the earlier of its wall clock, and what that showed at its start plus the time that has really passed (`net/src/credential/calendar.rs`). So no jump cuts anybody off.
`credential list` shows each end, and a client warns when it starts with less than 90 days left. To renew, issue another credential and mount again.

Other roles get no end, and nor do the credentials that lie beside the authority's key. Their folders have a key to both pools, so an end would keep nobody out, and could only stop the cluster.

**Test.** `a_credential_that_has_ended_is_refused_and_told_so`, `a_connection_ends_with_its_credential_and_no_sooner` and `a_jump_of_the_wall_clock_brings_no_end_nearer` among the tests of `net`. The case `a_certificate_never_expires`.

**Cost.** A mount that outlives its credential is cut off: [its calls fail](bug-H35-a-mount-outlives-its-credential.md), and its log says why. It is warned only when it starts, and `status` says nothing of ends. A daemon that starts with its clock beyond a client's end refuses that client until the clock is set.
One that starts with its clock behind is late by that much until it is restarted, and so is one whose clock is set back, for as long as it stays so. The end does not remove the client's Ceph user, as `revoke` does.

**Review.** Two defects were found and mended: [H35](bug-H35-a-mount-outlives-its-credential.md) and [H36](bug-H36-one-monitors-clock-refuses-mounts.md). The refusal's and the connection's tests fail if no end is signed, and the calendar's if it follows the wall clock. None depends on today's date.
A credential ended under a job that synced file after file: all 1,446 were kept, and its lock became free. A standby whose clock had jumped to 2100 took over, and served. One that had started in 2100 took over and refused the clients that have an end.
Three such mounts got the rank moved again within 8 s, and lost nothing. A lone one still waited after 100 s, and kept its session and its lock, while `status` said that it waits.
