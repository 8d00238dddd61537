# C16. A wait for a lock misses its signal

State: mended

**How it showed.** Jobs whose timer fired just as they asked for a lock were still waiting 15 s later.

**Cause.** The interrupt reached the mount before the request's own reader had noted the wait, and was dropped. The FUSE library repeats it when that reader returns, but a spare reader does not return.

**Mend.** The mount answers EAGAIN to an interrupt that it cannot place. The library then repeats it for as long as the request is open.

**Test.** The case `lock_wait_misses_its_signal`. It takes a real kernel, and many tries.

**Cost.** An interrupt of any other waiting call is repeated about once a second.
