# E1223. A retired rank's damaged manifest fails every snapshot, and nothing names it

State: mended

**Found by** a tester (a model), with `tools/a-retired-ranks-manifest-fails-all-snapshots.py`.

**How it showed.** Snapshots that had no part on that rank could not be read. `status` was healthy, `check` passed, and `repair` found nothing to do.

**Cause.** One damaged estate failed all its heir's reads. `check` and `repair` read only living ranks.

**Mend.** The catalog shows which ranks cut each snapshot, so only those from before the drain fail, and `status` says why. `check` and `repair` read retired ranks' manifests, tables and packs. The manifest is made anew from its spare, or empty if no snapshot needs it. Otherwise the snapshots that do are reported as damaged.

**Test.** `a_retired_ranks_manifest_costs_no_later_snapshot`, and five `check_and_repair_see_a_retired_ranks_…`.

**Cost.** `check` and `repair` read retired ranks' objects too. Not timed.
