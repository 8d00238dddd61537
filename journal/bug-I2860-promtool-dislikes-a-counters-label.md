# I2860. `scripts/test-page` stops at a lint of the metrics

State: open

**How it shows.** `promtool check metrics` says that `rankfs_rank_calls_total` should not have the label `le`, since it is no histogram. Prometheus scrapes it all the same. With that one check's result ignored, the rest of the script passes.

**Found by.** Taking a new picture of the status page. CI does not run that script.

**Cause.** The ranks have only each bucket's count, and the metrics library builds a histogram only from single observations, so the buckets were given as a counter.

**Mend.** Not tried. It would encode them as a histogram, which renames a metric that 0.2.0 has.

**Test.** `scripts/test-page`.
