# A3302. An import replaces files in a directory that a user has moved away

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A user moved `results` out of the tree during a second run, to keep it. Its files were replaced there, with status 0.

**Cause.** The rank went to the replacement before its check of the path, and the import sent no path.

**Mend.** The import sends the path, and the rank checks it first ([700](700-commands-take-only-what-was-meant.md)). With `--overwrite` the rename carries it. A directory that is no longer at its path when it has been filled is reported. New names can still go into it, which takes nothing away.

**Test.** `an_import_replaces_nothing_in_a_directory_that_was_moved_away` and `nor_does_an_import_that_overwrites_replace_what_was_moved_away`. Each fails on `425f5d2b`.

**The attack on the mend.** A second tester found that a moved directory's subdirectories still got their sources' new modes: 2,936 of them. The import now looks at the path before it touches each. The 32 or so that are under way belong to the rest of H3308.
