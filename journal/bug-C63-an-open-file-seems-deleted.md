# C63. On one mount, an open file seems deleted after its rename

State: open

**How it showed.** One process renamed a file while another on the same mount looked for its old name. After 127 of 400 renames, `/proc/self/fd` showed the file as
deleted. The descriptor went on working.

**Cause.** That of [C6](bug-C6-getcwd-fails-after-own-rename.md), whose mend covers only directories: the look-up finds nothing, and the kernel drops the entry, which by
then has the new name.

**Mend.** None has been tried. C6's would have to answer with the file's present size, since an old one would make the kernel cut its pages off. Use the descriptor, or
open the new name again.

**Test.** The case of C63, which is expected to fail.

**Cost.** None.
