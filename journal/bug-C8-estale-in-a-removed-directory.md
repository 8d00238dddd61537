# C8. Making a name in a removed directory gives ESTALE

State: mended

**How it showed.** In a working directory that another node had removed a while before, calls gave ESTALE and ENOENT in turn.

**Cause.** The mount changed every second ESTALE of a thread into ENOENT, whatever the request.

**Mend.** The request decides. One about a name in a purged directory, or a link to a purged file, gives ENOENT, as on a disk. Any other gives ESTALE, at which the kernel walks the path again. On a snapshot's mount nothing is changed into ENOENT, since nothing there is ever removed.

**Test.** The case `making_a_name_in_a_removed_directory_gives_estale`.

**Cost.** Reopening a purged file through an `O_PATH` descriptor now gives ESTALE.
