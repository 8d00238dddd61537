# I5. The simulator lets a client's open files be purged for ever after one eviction

State: mended

**How it showed.** By reading the judge.

**Cause.** It excused any client that had ever been evicted, counted a file as open only if it had a name, and let one order of the administrator's excuse every later eviction.

**Mend.** An eviction excuses only the files that were open then, and only until the client has seen them again. Half the opens now read the core, as a mount's do, and count even if the file has no name.
An order is spent once it has been answered and its client has heard of an eviction.

**Test.** `breaches::stale_census` puts the cause of [A25](bug-A25-purged-after-an-open.md) back, and the judge notices it in a script.

**Cost.** Seeds make other calls than before.

**Review.** The judge was read, and excuses nothing that it did not excuse before.
