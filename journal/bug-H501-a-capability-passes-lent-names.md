# H501. A capability leads through a closed directory whose names are lent

State: mended

**How it showed.** A user with `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE` read a file below another's directory of mode 0700, once root had kept that path busy. Without loans it got EACCES, since only uid 0 overrides permissions.

**Cause.** The kernel's check lets such a caller through, and it was the look-up that refused. A lent name has none.

**Mend.** At each check the mount asks for the caller's capabilities, by `capget`. For one who has either, or for a squashed root, it takes back the attributes of the directories that are closed to that caller, and recalls the names in one that it comes to (`mount/src/loans/walks.rs`).
This replaces treating each call of a squashed root as unknown, which recalled every name beside its path and made those directories starts for good.

**Test.** `a_capability_leads_through_no_closed_directory`, which fails without the mend.

**Cost.** One system call at each check of a directory that is not lent.
