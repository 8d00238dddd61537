# D7. An ordinary user's seal takes the mount to 3.4 GiB

State: mended

**How it showed.** A user sealed 5,000 directories, most of them 1,000 levels down.

**Cause.** The walk kept each directory's whole path, for its messages.

**Mend.** It keeps a name and the place of the parent, and makes a path only for an error. Nor does it keep the files of the directories that it lists.

**Test.** The case `a_seal_fills_the_mounts_memory`.

**Cost.** None known.

**Review.** The case fails with the old program, at 3,465 MiB, and passes with the mend. On a very busy machine it passed with the old one too, probably because the seal did not get deep enough in its minute.
