# C420. A snapshot's program and the present file give each other ETXTBSY

State: mended

**How it showed.** A start from a snapshot's mount was refused while the present file was open for writing, and the other way round.

**Cause.** Both have one inode number, and a snapshot's mount announced its runs.

**Mend.** It does not.

**Test.** The case of C420.
