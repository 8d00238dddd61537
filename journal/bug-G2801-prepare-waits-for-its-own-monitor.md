# G2801. `upgrade prepare` waits for the very monitor that is to be restarted

State: mended

**How it showed.** With monitor `c` down, `rankfs upgrade prepare c` said "Waiting, because monitor c is down or in trouble", and would have failed after ten minutes. So the guide's loop could not put back a monitor that a new release had hung.

**Mend.** A monitor's own trouble is no reason to wait. Any other's still is.

**Test.** `a_monitor_that_hangs_can_be_prepared_for_its_restart_and_no_other_can`, which fails without the mend.
