# G320. A server of a copied site joins the original

State: mended

**How it showed.** A stopped site was copied whole, and given a store and addresses of its own. A server of the copy was started before the copy's monitors. Within 15 s it was a standby of the original, which could then have given it a rank to serve from the copy's store.

**Cause.** It read the original's monitors from the copied rank map, and [followed them](182-the-map-lists-the-monitors.md). The two sites have the same credentials, so nothing refused it.

**Mend.** A process does not follow the first list that it sees if that has none of its configured addresses. It follows any later change.

**Test.** `a_copied_sites_server_keeps_away_from_the_original`, which failed before, and a unit test of `MonitorList`.

**Cost.** A server that starts with only wrong addresses no longer finds the monitors through the store. The guide already asked for one right address.
