# E350. If `abandon-tail` fails once, the rank's deposits run without the records that they build on

State: mended

**How it showed.** A job copied a file and synced the copy, and its removal of the original was then deposited. The copy was lost with the journal's end.
`journal abandon-tail` could not write the rank's deposits, and failed. Run again, it said that no damaged tail was left. The next holder replayed the deposit, and so neither file was left.

**Cause.** The command abandoned the tail first, and discarded the deposits afterwards. A failure or an interrupt between the two left nothing to repeat.

**Mend.** It checks the tail and the consent, discards the deposits, and only then abandons the tail. To discard before the checks would let a refused command lose deposits.

**Test.** `abandoned_tail_takes_its_deposits_with_it_though_the_first_try_fails`, which fails without the mend.
A first staging, with a rename over a file that the lost records had moved away, did no harm: the file was still there.

**Cost.** If the last step fails and the journal is then repaired after all, its deposits are gone. The administrator had agreed to lose them.
