# C50. A mount's lock calls stall for 14 s, under `healthy`

State: open

**How it showed.** In chaos seed 154112 of [journal 154](154-an-outside-check-after-the-first-mends.md), two calls on one mount each locked a file and read its length. They began as the last fault ended, took 14 s, and `status` said healthy meanwhile.
They ended within 10 ms of each other and of the grant of a third lock, on another file. Over a thousand records of that mount's other jobs fall in the meantime, so it was not the machine.

**Cause.** Not traced. That they ended together points to something that all of a mount's locks wait for. A job there was working through a thousand or more files, and since [A22](bug-A22-unlock-passes-on-only-its-own-file.md) and [A23](bug-A23-lock-renews-only-its-own-file.md) a lock deals with the mount's other open files too.

**Test.** None yet. It was seen once.
