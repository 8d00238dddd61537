# G3405. A holder that is out of descriptors is deposed again and again

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** With 500 clients for 512 descriptors and no fault, a rank moved between the same two servers about every 30 s, because "other holders could reach a standby, and not the holder". That breaks promise 19. Clients beyond the limit should only wait.

**Cause,** by reading. The reserve of descriptors is only for dialing: `accept` refuses daemons like clients (`net/src/transport/socket.rs`). Each server renews its calls every 10 s, so the path counts as lost. The deposed server is then empty for long enough to look steady (`monitor/src/plan/paths.rs`).

**A mend to try.** Accept into the reserve, read the greeting, and keep only those that prove to be daemons. None has been built.

**Test.** `a_holder_that_is_out_of_descriptors_keeps_its_rank` is expected to fail. It can pass by chance.
