# F1206. After going back, the first release's `backup` destroys the later backups

State: mended

**Found by** a tester (a model).

**How it showed.** The program of `44879182` ran on a folder that a later one had filled. It deleted the objects of all those backups.

**Cause.** It knows only one index's name, and takes the others for its own files by their prefix. So the folder looked empty.

**Mend.** Each backup leaves an empty file, `several-backups`, whose name that program refuses.

**Test.** `a_backups_folder_has_a_name_for_which_the_first_release_refuses_it`. CI has no old program, so the tester's script was run with one.

**Cost.** `938540b6` refuses to back up to such a folder too. Both can still restore their own backups from it.
