# G13. An idle client with no monitor stays with a deposed holder

State: mended

**How it showed.** A client held a lock and made no calls. It heard no monitor, and its holder, which had lost all else, kept answering its renewals. The successor evicted it.

**Cause.** A client looked for a newer map only when a call was overdue.

**Mend.** It also does when its renewals have brought no lease for 8 s.

**Test.** `outages::an_idle_client_with_no_monitor_leaves_a_holder_that_grants_no_lease`.

**Cost.** In a long stall of the store, idle clients ask their monitor for the map twice a second, as busy ones did already. Not measured.
