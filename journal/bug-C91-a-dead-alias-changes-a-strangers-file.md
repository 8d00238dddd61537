# C91. A change by an alias whose directory has gone hits whatever has its name now

State: mended

**How it showed.** It came with the mend of [C42](bug-C42-changes-of-an-alias-miss-its-directory.md). A job removed its directory by an alias, made a new one at that path, and removed that. The last `rmdir` took another node's directory, which had the true name by then.
A rename onto such a path replaced another node's file, though the path led to nothing.

**Cause.** A look-up honours an alias only while its directory has the true name. A change did for as long as the kernel had the directory.

**Mend.** Changes ask the same function as look-ups (`mount/src/ops/moves.rs`).

**Test.** The case `a_dead_alias_changes_what_has_its_old_name`, which fails without the mend.

**Cost.** One more look in the client's cache for a change of an alias.

**Review.** Somebody else read the mend for aliases that come back to life or cannot be searched, and ran its case ten times. They found nothing.
