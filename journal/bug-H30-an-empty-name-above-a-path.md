# H30. An empty name above a path gives EINVAL, which fails the hostile client's run

State: mended

**How it showed.** `rankfs chaos hostile --seed 1` asked for the empty name in a directory above its path, as if that were sealed, and got EINVAL. Its judge wants every such request refused. Nothing was shown, but any run could fail by it.

**Cause.** The path's check let an empty name through for this query, as it does for a look-up.

**Mend.** It gives EACCES.

**Test.** `an_empty_name_above_a_path_is_refused_like_any_other_read_of_a_sealed_directory` among the rank's tests.

**Cost.** None.

**Review.** Somebody else took the mend out, and the test then failed with EINVAL. By reading, the empty name still passes only in a look-up, which shows a directory that is on the way.

**Review.** Somebody else read each kind of query against a directory above the path, and ran the hostile client with six new seeds. It saw nothing outside.
