# E352. `rankfs check` misses damaged deposits

State: mended

**How it showed.** With `deposits.1` damaged, `rankfs check` found nothing and ended with 0. Yet an eviction at that rank waited for the object, and no job could have passed the rank while it was late.

**Cause.** The check reads a rank's database, and the deposits are no part of that.

**Mend.** It reads each rank's deposits too. `journal verify` still keeps to the database, as its help says.

**Test.** `check_names_damaged_deposits`, which fails without the mend.

**Cost.** One more read for each rank.
