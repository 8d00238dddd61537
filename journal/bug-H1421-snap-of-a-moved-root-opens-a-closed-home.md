# H1421. `.snap` on a mount with `root=` shows what lay in a closed home

State: mended

**Found by.** A model that attacked the mends.

**How it showed.** It came with the mend of [F1408](bug-F1408-snap-of-a-renamed-root-shows-another-tree.md). A user removed a key from a directory in her home of mode 700, and moved that to `/public`. On a mount of `/public`, a stranger read the key under `.snap`.

**Cause.** The top was found by its number, and nothing checked the directories that were then above it.

**Mend.** They are checked whenever the top was elsewhere than at the mount's path.

**Test.** The case `snap_of_a_root_that_was_in_a_closed_home_stays_closed`, which fails without the mend.

**Cost.** Two requests for each of them, once for each snapshot and `.snap`.
