# A2661. Faults in the first backups with contents

State: mended

**Found by.** A tester, which was a model, from the guide and with a seeded fuzzer. No release had them.

| How it showed | Cause | Mend |
|---|---|---|
| `--exclude tmp`, typed in `/lab`, left out `/tmp` | It took every path from the root | The one rule for paths ([472](472-one-rule-for-paths.md)) |
| A flipped byte in a table that only older backups needed failed every later one | The last backup's dropped tables are read, to count the packs | It starts again, and takes nothing on trust |
| After a restore, its undoing and the loss of both pools, the folder refused all backups | The next generation went by the folder's epochs. After an undoing only the map's version shows the generation that was undone | It goes by the versions |
| A link named `contents` led the copies into the file system itself | Only the folder was checked | Both are |
| A fetch into the folder stopped all later backups | The folder then had a strange name | It is refused |

**Test.** The cases of A2661, and `a_tree_that_is_left_out_costs_only_the_files_that_have_no_other_name`.
