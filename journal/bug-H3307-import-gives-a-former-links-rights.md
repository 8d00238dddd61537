# H3307. An import gives a file the rights of its former link

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** Two names were parted at the source, and one was opened to others. The copy of the other was opened too, for good.

**Cause.** The first name that was met kept the shared inode, and updated it.

**Mend.** An inode with several names never gets new attributes. It is copied anew.

**Test.** `an_import_gives_no_file_the_rights_of_its_former_link`. It fails on `425f5d2b`. Its first form had the two names side by side, and passed there: the name that has changed must be met well before the other.

**Cost.** A `chmod` of a hard-linked file at the source makes the next run copy that file.
