# E1217. A file with zeros in it is reported as having lost only its owner

State: mended

**Found by** a tester (a model), with `tools/repair-hides-lost-bytes-behind-a-lost-owner.py`.

**How it showed.** A damaged block of a table had a file's inode and its first chunks. The report said `attributes`, and up to 29 of the file's 30 pieces were zeros.

**Cause.** One harm was chosen for each file or directory, and the rest dropped.

**Mend.** All are reported. A file without its inode has lost its size, so it is always reported under `contents` too.

**Test.** `a_file_without_its_inode_is_reported_for_all_that_it_has_lost`.

**Cost.** None: it adds no request, wait or stored byte.
