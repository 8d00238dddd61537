# A80. Two confined credentials together keep every deleted file

State: mended

**How it showed.** In the rank's tests. Two credentials, each confined to a path that does not exist, claimed all that a census named, and nothing was purged. By reading, one alone could keep every removed directory.

**Cause.** The mend of [A52](bug-A52-confined-credential-stops-all-purges.md) had room for one claimant of each inode, and believed a second. It judged only files.

**Mend.** Each candidate has a set of claimants, and stays only if one of them could use it, be it a file or a directory. Beyond 64 different paths in one round the claimants are believed.

**Test.** `censuses::two_confined_credentials_keep_no_more_than_each_could_use` among the rank's tests.

**Cost.** None known.
