# A210. Nothing tells an administrator that a node has lost something

State: mended

**How it showed.** An evicted mount logged "a session ended" and a count. `rankfs status` said healthy, and only the jobs heard, by errors that ended after a while.

**Mend.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)). Its log lists each lost thing with its path, `status` names it until it is unmounted, and `rankfs mount --state` tells a health check.

**Test.** `stopped_mount_says_what_it_lost_and_status_names_it`, `mount_with_no_server_is_not_taken_for_a_stopped_one`, and in the simulator `nothing_succeeds_after_a_lost_lock_and_status_says_so`.
