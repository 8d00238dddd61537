# G1521. No alert fires for a monitor that is cut off

State: mended

**How it showed.** A firewall shut a monitor's port, and not that of its metrics. `status` called it down, and no alert was pending.

**Found by.** A tester, which is a model, on real processes.

**Cause.** The rule took the highest of all opinions, and a monitor always hears itself.

**Mend.** It fires when half of them or more miss it.

**Test.** `deploy/prometheus/alerts-test.yml`, which `scripts/test-alerts` runs. It fails with the old rule.

**Cost.** None.
