# I2. Chaos's clock jumps never reach a state machine

State: mended

**How it showed.** A server that libfaketime had set to 2100 stamped files with the real year.

**Cause.** The wall clock was read without the C library.

**Mend.** It is read through it. The monotonic clock still is not, so nothing can fake that.

**Test.** The case `chaos_cannot_move_a_servers_clock`.

**Cost.** A time before 1970 reads as 1970, which Linux's clock cannot go below anyway.
