# H1314. After a listing, `import --tree` gives one user's directory to another

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Bob's new directory at the source had the name and the inode number of Alice's old one. Her copy became his.

**Cause.** The mend of [H1311](bug-H1311-a-listing-opens-a-file-to-its-group.md) brought it. It took a listed directory for its source's copy by the number alone.

**Mend.** The owner, the group and the rest of the mode must be as listed too. So such a note can only give the group its rights back.

**Test.** `a_listed_directory_is_not_given_to_another_owner_of_its_number`.

**Cost.** None: it adds no request, wait or stored byte.
