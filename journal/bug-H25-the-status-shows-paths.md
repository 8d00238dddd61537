# H25. The status shows paths to strangers and to confined credentials

State: mended

**How it showed.** The paths of the busiest directories were on the status page, which has no login, and in the status that a confined or squashed credential may ask for.

**Cause.** Everybody got the same status.

**Mend.** Those get it without paths. `rankfs top` shows them to the others.

**Test.** `the_status_shows_no_path_to_a_stranger_or_to_a_limited_credential` in `crates/rankfs/tests/cluster/access`. `scripts/test-page` wanted a hostile name shown as text, and now wants it not shown.

**Cost.** The page has lost its table of hot subtrees. It still has no login, and shows the servers' addresses, counters, and the names of credentials and clients.

**Review.** Somebody else ran `scripts/test-page`, and it passed.
