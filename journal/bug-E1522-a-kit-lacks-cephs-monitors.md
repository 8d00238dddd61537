# E1522. `credential issue` drops Ceph's monitors from a valid `ceph.conf`

State: mended

**How it showed.** With `[mon.a]` sections the folder named no monitor, and its mount's writes waited for ever. A continued `mon_host` line was cut.

**Found by.** A tester, which is a model, on real processes.

**Cause.** Only single lines of two sections were copied.

**Mend.** Continued lines are joined, and the monitors' sections are copied with their addresses. A byte order mark, Windows's line ends and spaces in headings are read too.

**Test.** `a_kit_names_cephs_monitors_however_they_are_written`. The tester's two cases failed on `938540b6`, and pass now.

**Cost.** None.
