# G16. A stray monitor with a shorter list of monitors keeps changing the map

State: mended

**How it showed.** A monitor whose configuration listed only itself changed the map 32 times in 8 s, under `healthy`.

**Cause.** It was a majority by itself. It heard no server, or only some, so it struck out the others, and the real leader put them back.

**Mend.** The stored record says how many monitors its writer knew of. A leader with a shorter list changes nothing, and says why in `status`. Nor does a leader that hears no server. An administrator's order overrides both, which is how the list is shortened on purpose.

**Test.** `a_stray_monitor_that_is_a_majority_by_itself_leaves_the_map_alone`, `a_stray_monitor_that_hears_one_standby_leaves_the_map_alone` and `a_shorter_list_of_monitors_takes_effect_by_an_order` in `monitor`.

**Cost.** The rank map has format 3. After the list has been shortened, no rank moves until that order. While every server is down, the map still lists the last standbys.

**Review.** On real processes, a stray monitor that listed only itself ran beside the cluster, first alone and then with a server of its own. The stored map did not change, and a takeover worked.
