# H1403. The status page and limited credentials are shown the paths of quotas

State: mended

**Found by.** A model that tested the release, with `site/open-status-page-shows-quota-paths.py`.

**How it showed.** A quota inside a closed directory was 90% full. Its path was in `/status.json`, which has no login, and in the status of a credential that was confined elsewhere.

**Cause.** The mend of [H25](bug-H25-the-status-shows-paths.md) blanked one field, and quotas came later.

**Mend.** The page and such credentials get a `PublicStatus`, whose only constructor rebuilds each rank's report field by field. A new field of that report does not compile until it has been placed there. The guide to deploying no longer opens the page on all addresses.

**Test.** The case `the_path_of_a_full_quota_reaches_no_stranger`, which fails without the mend.

**Cost.** They see `(hidden)` for a quota's path.
