# G8. A clock at 1970 cuts a node or a holder off

State: mended

**How it showed.** After its wall clock jumped to 1970, a process refused every certificate.

**Cause.** Certificates are valid from 1975 to 4096, and TLS checked them against the wall clock.

**Mend.** TLS is given the wall clock held within those years, so existing certificates need not be replaced.

**Test.** The cases `clock_at_1970_cuts_a_node_off` and `holder_at_1970_turns_clients_away`.

**Cost.** None.

**Review.** The monitors' and the administrator's clocks were set to 1970, 2263, 5000 and 1970 again. At each, a handover worked and a mount went on.
