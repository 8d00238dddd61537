# A52. A credential that is confined to nothing keeps every deleted file

State: mended

**How it showed.** In the rank's tests. A read-only credential, confined to a path that does not exist, answered each census by naming all its candidates. Nothing was purged, and nobody was evicted.

**Cause.** The rank believed every claim. The census used to leave the numbers to be guessed, and now hands them out.

**Mend.** A client sends its tokens with its answer. A confined credential that shows none keeps a file only if that lies inside its path, which is just when it could still use the file.
If the rank cannot tell at once, it keeps it.

**Test.** `censuses::a_confined_credential_keeps_only_what_it_could_use` among the rank's tests. `censuses::a_confined_client_keeps_an_open_file_that_has_left_its_path`, in the simulator, fails if tokens are ignored.

**Cost.** A new message, and a hash for each token. Not measured.

**What is left.** See [A53](bug-A53-a-credential-keeps-deleted-files.md).

**Review.** Two ways round it were found and mended: [A80](bug-A80-two-confined-credentials-keep-everything.md).
