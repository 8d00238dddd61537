# F1203. Backups that follow the repair of a pack are refused

State: mended

**Found by** a tester (a model), with `recovery/backups-after-a-repair-do-not-restore.py`.

**How it showed.** A pack was lost and repaired. `check` and `backup` passed, and `restore` then refused for want of that pack.

**Cause.** It demanded every pack that any row pointed into, hidden rows included.

**Mend.** It demands a pack only for the newest rows, and only as far as their last byte, so a pack that was cut short and repaired passes too. The others are sealed if they exist.

**Test.** `a_backup_restores_after_the_repair_of_a_pack`.

**Cost.** None: it adds no request, wait or stored byte.
