# H1420. A bind is lost if its old directory leaves too

State: mended

**Found by.** A model that attacked the mends. The release has it too.

**How it showed.** Another node ran `mv in/job done; rm -r in`. A look at the old path then left what was bound read-only in `job` writable. So it went for a file.

**Cause.** The look-up ended at the parent, and the kernel dropped all that it had below that.

**Mend.** Before it answers for a directory that has left, the mount goes down the way to each mount inside. It has the kernel follow each directory that has left, and notes each such file.

**Test.** The case `a_bind_stays_read_only_when_its_old_directory_leaves_too`, which fails without the mend.

**Cost.** A search for mounts when a deleted directory's name is looked up, unless one has been made since anything was found in it. Not measured.
