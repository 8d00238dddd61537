# A2160. After a repair, a purge forgets that clients have gone

State: mended

**Found by** a tester (a model), by reading. It was then staged.

**How it showed.** A repair replaced a rank's lost ledger. `find --unused-for 30d --delete` then removed a file last written 30.5 days ago. It is meant to spare that if a client has left since, which may have had it open.

**Cause.** Such a repair ends all sessions, as a restore does, but gave 1970 as the time at which the last client had left.

**Mend.** It gives the time of the repair. Reads that only a lost part of a journal had counted are gone with it, and the guide now says so.

**Cost.** Such files stay for up to a day longer.

**Test.** `a_purge_after_a_repair_knows_that_clients_have_gone`, which fails without the mend.
