# C11. The library's `close` takes away a capability that was set after the write

State: mended

**How it showed.** A program was written, given a capability and closed through the library, and had none.

**Cause.** A write takes capabilities when it is committed. Only the mount committed before it set one.

**Mend.** That rule, for setting, reading and listing, has moved to `client/src/file/xattrs.rs`, which both use.

**Test.** The case `library_close_takes_a_later_capability`.

**Cost.** A commit before each such call.
