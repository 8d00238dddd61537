# B3116. `sendfile` to a direct descriptor is refused

State: mended

**Found by.** A tester (a model).

**How it showed.** Another node had lengthened a file. `sendfile`, `splice` and `copy_file_range` to its old end gave EAGAIN on a blocking descriptor with `O_DIRECT`.

**Cause.** With that flag a request may be io_uring's, so its call must be matched. The mount did not know these three.

**Mend.** It matches them by their descriptor and offset.

**Test.** `copies_to_a_direct_descriptor_overwrite_what_another_node_has_appended`, which failed before.
