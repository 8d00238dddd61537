# H16. A credential that may not write a file stops all who may

State: mended

**How it showed.** In the simulator. A squashed credential asked, once a second, to truncate an old version of root's file. Root's own truncation was still waiting after a minute.

**Cause.** A writer that is refused for its version gets a turn, in which the others wait ([A32](bug-A32-overtaken-writer-drops-its-condition.md)). Each refusal renewed the turn, and the version was checked before the permission.

**Mend.** The permission is checked first. And no change waits more than 12.8 s for others' turns, which is twice the longest.

**Test.** `doors::a_credential_that_may_not_write_a_file_gets_no_turn_at_it` and `a_writer_that_is_always_refused_does_not_keep_the_others_waiting_for_ever`, in the simulator.

**Cost.** None known. A hostile credential that may write the file can still delay each change to it by that long.

**Review.** Somebody else read the mend, and found nothing. It makes nobody wait longer than before.
