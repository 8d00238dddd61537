# G631. A monitor aborted with `free(): invalid pointer`

State: open

**How it shows.** Once, 13 s after a silent rack came back. That monitor had marked the rack's seven OSDs down. It was started again, and no rank changed hands.

**Found by.** [The run at full size](315-the-final-run-at-full-size.md).

**Cause.** Not known. The message is the C library's, which points to librados or to our calls of it.

**Test.** None.
