# E1226. A repair that is killed can hide its losses, or lose an object

State: mended

**Found by** a model, by reading, while it mended the report.

**How it showed.** Killed after its last change, it had shown no report, and the next one said that nothing needed repair. Killed between deleting a table and putting the backup's in its place, it left none. And if the servers were dead, the next one waited 90 s for them, and failed.

**Cause.** Nothing outside the store said what was unfinished.

**Mend.** The report is written to `unfinished`, beside the folders of what is set aside, before any loss is final. It stays until a repair has shown it. So do an object's new bytes, until they are stored. A rank with no live server and no standby is not waited for.

**Test.** `losses_that_a_repair_could_not_show_are_shown_by_the_next`, `a_repair_with_nothing_to_do_does_not_wait_for_dead_servers` and `repair_can_be_killed_at_any_step`. By hand, `all_is_kept_or_told_of_random_damage_N` kills repairs of three objects at once, and found the wait.

**Cost.** A repair writes its report, and each object's new bytes, to a local disk first. Not timed.
