# E1222. Just after an upgrade, one damaged manifest cannot be repaired

State: mended

**Found by** a tester (a model), with `tools/no-spare-manifest-after-the-upgrade.py`.

**How it showed.** For 30 s after the first start on a store of `44879182`, the repair of a manifest offered only `restore`.

**Cause.** That release wrote no spares, and a holder wrote its first with its first routine manifest.

**Mend.** A holder that finds a manifest in that release's format stores a new one, and so a spare, at once. Other takeovers write nothing more. Before the first start there is still only what that release stored.

**Test.** `an_upgraded_rank_has_a_spare_manifest_before_it_can_be_stopped`.

**Cost.** One more manifest for each rank, at its first start after the upgrade.
