# H23. A credential keeps every file that it was ever shown

State: no mend is possible

**How it showed.** A confined credential listed its directory, and opened nothing. Root moved a file out of the path and wrote to it. The credential read the new bytes, with the token from the listing.

**Cause.** A token stands for an open descriptor, and comes with every answer that shows the file.

**Mend.** None can keep it out. A file that is open must stay usable wherever it is moved, also through an eviction. A token allows just what the credential could have opened the file for when it got it.
So whatever a rank might ask for in its place, such as a message at each open or a renewal of each token, the credential would send for every file that it lists, and be an honest client with all of them open.
To take a file away, copy it and delete the old one, or revoke the credential.

**Test.** The case `a_credential_keeps_a_file_that_it_has_only_listed`, which is expected to fail.

**Review.** Somebody else read the proof, and found no way round it. Tying a token to a session or to a time would not help, since the credential can keep both alive. It rests on the promise that a file stays open wherever it is moved.
