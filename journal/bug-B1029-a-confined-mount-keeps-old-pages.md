# B1029. After a takeover a confined mount reads old bytes, though the writer's `fsync` has returned

State: mended

**How it showed.** It did so for about 0.12 s, in 5 of 8 takeovers in which it rejoined after the writer.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** A rank cannot check a bare claim to pages, so a confined client made none in its hello.

**Mend.** It claims them by its tokens (`HoldPagesByTokens`).

**Test.** `a_successor_knows_a_confined_clients_leases_too`, in the simulator.

**Cost.** None.
