# G16. A stray monitor with a shorter list of monitors keeps changing the map

State: partly mended

**How it showed.** A monitor whose configuration listed only itself changed the map 32 times in 8 s, under `healthy`.

**Cause.** It was a majority by itself. It heard no server, so it struck out every standby, and the real leader put them back.

**Mend.** A leader that hears no server changes nothing, unless an administrator asks it to.

What is left: a stray that some server is configured to talk to still quarrels with the real leader, and `status` does not name it. The store's fencing keeps that safe.

**Test.** `false_alarms::a_stray_monitor_that_is_a_majority_by_itself_leaves_the_map_alone` in `monitor`.
`a_stray_monitor_that_hears_one_standby_leaves_the_map_alone` shows what is left, and is expected to fail.

**Cost.** While every server is down, the map still lists the last standbys.
