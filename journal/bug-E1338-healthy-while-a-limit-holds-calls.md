# E1338. `status` says healthy while a limit holds calls for over 10 s

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** 30 calls had each waited 16 s.

**Cause.** A call is put off before the client's machine has it, and only that reported waits.

**Mend.** The client reports such a wait too, with the limit as its cause.

**Cost.** A cluster is not `healthy` while a limit keeps some call waiting that long.

**Test.** `status_names_a_limit_that_keeps_a_call_waiting`.
