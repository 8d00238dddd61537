# G491. A standby's slight pauses delay takeovers

State: mended

**How it showed.** At a load of 106 to 139:
- The only standby paused for 120 or 150 ms every 3 or 5 s, and the holder stood still for 96 to 99% of the time. `status` named it within 5 s, but the rank moved after 8, 11, 14, 18 and 29 s, twice only because the holder was taken for silent.
  With a standby that did not pause it took 4.6 s. The promise is 10.
- A holder was killed while its standby was stopped, and the other rank's standby paused for 110 ms in every 710. A job waited 4.8 and 5.5 s. It waited 2.3 without those pauses, and 2.1 with them in the build before [231](231-judging-by-service.md)'s count of stalls.

**Cause,** from reading the code. A stall of 100 ms can now make a beacon late. `would_not_limp` wants a standby with no late beacon in 8 s, however ill the holder is. And one late beacon makes a standby `Stuttering` for a second, in which `is_worse_than_waiting` passes it over.

**Mend.** A standby must have run for twice as long as the holder, whatever its pauses, and stutters only if it has lost a quarter of its time or half of its last second ([266](266-judging-by-lost-time.md)).

**Test.** `a_standby_relieves_a_holder_if_it_loses_far_less_time` and `a_silent_successor_is_not_waited_for_because_a_standby_pauses_slightly` among the monitors' tests, and the case `a_standby_with_slight_pauses_relieves_a_limping_holder`.
