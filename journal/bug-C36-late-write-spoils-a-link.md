# C36. `link` gives ENOENT for a file whose first write the kernel takes in late

State: mended

**How it showed.** `a_file_that_is_being_written_can_be_linked_to_after_its_name_has_changed_hands` failed once with ENOENT, on a loaded machine. It did not fail again in 13 runs. This cause was found by reading, and then staged by keeping the writer from its processor with a real-time thread, on a mount with `nodefault_permissions`: `link` failed 4 times of 4 without the mend, and never in 4 with it. That it was that failure's cause is not proved.

**Cause.** When a writer next runs, the kernel drops the answer of any look-up of that file that is under way, and so can keep a link count of 1 that an unlink then takes to 0. `mount/src/kernel/links.rs` allowed for that only for a second, and only if the write was answered after the file's first `stat`.

**Mend.** The last write counts, whenever it came, until its thread closes the file or asks for its attributes, or a minute has passed.

**Test.** `a_write_from_before_the_first_stat_can_still_spoil_a_lookup`.

**Cost.** One more walk for a removal of a file that another thread has written in the last minute and has not closed.

**Review.** Someone who did not write it had another node link a file and this one remove the old name and link it again, while one process wrote to it and another read and truncated it. All of 150 links succeeded.
