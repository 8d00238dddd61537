# G1508. `rankfs up` fails if a node is dying as it looks

State: mended

**How it showed.** Just after a holder's kill, `up` ended with "s1 has exited".

**Found by.** `up_starts_whatever_is_missing_and_down_keeps_the_data`, by chance on a busy machine.

**Cause.** It passed over the process, which still existed, and then took its exit for a failed start.

**Mend.** A node that `up` found running is started once more if it exits.

**Test.** The case of G1508, which fails on `938540b6`.

**Cost.** None.
