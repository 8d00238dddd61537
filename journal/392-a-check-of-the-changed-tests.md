# 392. A check of the changed tests

A model that wrote none of them read every change to an existing test, judge or step of CI from `938540b6` to `2e3dceb7`. It ran nothing. No test was deleted, and none was newly marked as expected to fail or as run by hand. Three changes are weaker.

| Test | Change | Verdict |
|---|---|---|
| The case of F652 | No longer expected to fail, but its purge has 120 s in place of 20 | **Weaker.** It catches the old wait of ten minutes, but an eviction after 45 s would pass for a goodbye |
| The end of a chaos run | After 105 s, the history decides whether a client hangs | Justified by I1511, but **weaker** in having no last limit. A client that gets answers and never ends now hangs the run |
| CI's open cases | Those that are run by hand are left out: one of F6 and one of C6 | **Slightly weaker.** CI no longer notices if they break |
| Cases of A29, A45 and C641, and the seed of G680 | Must now pass | Stricter |
| Cases of lost writes in `durable.py` and `mount.py` | The writer has a lock and is paused, and the loss is asserted | Stricter (I1510). `evicted_mount_loses_no_unsynced_byte` remains for an eviction that loses nothing |
| A2 on a full pool, H11, and three cases of io_uring | Fail if they cannot be staged | Stricter |
| The race tester's judge | Zeros beside a truncation fail a plain read | Stricter |
| Repairs of unreadable objects, and of a pack that a holder has cached | Must lose nothing | Stricter. The journal on RADOS is judged as before |
| Shared mounts with `nodefault_permissions`, in all suites | Plant a breach to keep that option | Justified by H1411, whose case tests the option without it. The verdicts are the same |
| A journal that goes back under its holder, in the database and the simulator | The bookmark goes back too | Justified by E1215. New tests demand that a segment alone loses nothing |
| Overtaken changes in the client's machine | Name their version or ask to be confirmed, and never both | Justified by the new rule, which has a model and planted breaches |
| Stored formats | A ledger may end after any added field | Justified by a second release's record. Only the shortest is decoded there |
| The simulator's expiries and stops | Reads are noted under faults too, and a purged open file is a loss | Stricter |
| `every_scenario` on RADOS | Goes on after a failure, and fails at the end | As strict |
| The rigs of the cases, the client, censuses, OSDs and the wire, and one text of `status` | Follow new fields and names | As strict |

The new tests were only skimmed, for failures by chance on a slower machine. Five cases rest on a race of their own: those of H11, A1104 and A53, and the open ones of E1229 and E1509. The stricter judge of races may also meet what is left of B380, which would be a true failure.

Afterwards chaos got its overall limit back, H11's staging was made sure, and the cases of E1509 and A53 got their waits. Each other point went to the test's author.
