# C32. A directory that another node has removed is still found, for a second after a rename

State: mended

**How it showed.** A rename of a directory failed, or was undone, and another node then removed or moved the directory. For a second, `mkdir` of its name gave EEXIST, `open` with `O_CREAT` gave EISDIR, and `chmod` changed the moved directory.

**Cause.** The mend of [C6](bug-C6-getcwd-fails-after-own-rename.md) brought it. It went on telling the kernel that the old name was good, although the kernel's entry had not left that name, or had come back to it.

**Mend.** A departure is forgotten at once if its rename fails, and when a later rename or look-up puts a directory at that name. An exchange has none.

**Test.** `a_name_that_a_directory_has_kept_or_regained_is_free_as_soon_as_another_client_removes_it`. It fails without the mend, unless the machine is so slow that the second has passed.

**Cost.** One more table look-up for each directory on a path; not measured.

**Review.** Someone who did not write it made the old name anew, as a file, a directory and a link, within the second, and had another node remove it. Each answer was right (`old_name_is_reused_just_after_a_rename`).
