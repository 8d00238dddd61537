# E2153. An import splits a hard link whose ctime moves while it is read

State: mended

**Found by** a tester (a model), on real processes, in three runs of three. The release has it too.

**How it showed.** A source file with two names got a `chmod` while it was read, and the walk met its second name later. The names arrived as two files, and the import exited with 0.

**Cause.** The import remembers a file until it has met as many names as that has links. It counted the second try of the first name as the second name. A name that was added or removed meanwhile upset the count too.

**Mend.** A file that is met with another ctime is remembered until the import ends (`admin/src/import/tree/links.rs`). Each of those changes moves the ctime.
A file whose contents change after one name has been copied is another file to the import, so that the later name gets the new contents. The guide now says so.

**Cost.** One entry in memory for each such file.

**Test.** `a_name_that_is_tried_again_does_not_part_a_file_from_its_last_name`, in that file.
