# H360. A second import opens a user's directory to another

State: mended

**How it showed.** A user who could write to a directory renamed another's private directory in it, to the name of their own or of a public one. The next import gave it that name's owner and mode. Renaming in the source did the same, and so did importing to a private top that held other files.

**Found by.** The importer's author, for the first of those, and a review for the rest.

**Cause.** A directory was taken for a copy by its name alone.

**Mend.** Each directory that an import makes, or finds empty, gets its source's inode number and time of birth in `trusted.rankfs.origin`. Only root can set that, and no listing shows it, so `rsync -X` finds no difference. A directory with anything in it is opened to more users only if that matches, or with `--overwrite`. A file is compared first by the same test, and not only for another owner.

Refusing every such change needs no note, but would fail each directory that its owner has opened since. Times cannot tell, since the renamer can set the parent's back.
The note costs one change and one row for each directory, and a request where a program asks an imported directory for an attribute that it lacks. That was not timed. A source with no times of birth, such as NFS, is known by its number alone, which a later directory may get.

**Test.** The cases of H360, in `cases/tools/moving_in_again.py`.

**Review.** A private directory was renamed to a name that an access list opens, and to one that a group does. A hard link in the source was also aimed at a file inside it. Nothing was opened.
