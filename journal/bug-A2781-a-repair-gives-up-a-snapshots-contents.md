# A2781. A repair gives up a snapshot's contents, which a backup has

State: mended

**Found by.** A tester, which was a model, on real processes. No release had it.

**How it showed.** A block and a pack that only a snapshot needed were lost. `repair --backup` marked the snapshot as damaged for good, though the backup had both.

**Cause.** It looked in the backups only for what the present files need.

**Mend.** It looks there for all that it would give up. A copy that equals the damaged object does not count, since a backup checks only the parts of a pack that its own files use.

**Test.** The case of A2781.
