# G22. False appeals keep a dead client's session and locks for ever

State: open

**How it showed.** One read-only credential, at more addresses than the rank had other nodes, kept saying that it could not reach the holder. A client that had died was not evicted in 700 s. The mend of [G1](bug-G1-a-holder-that-nobody-reaches.md) brought this. Honest nodes do the same, if they are the majority and no standby suits them.

**Cause.** While most nodes appeal, a holder counts nobody's silence.

**Mend.** None yet. A time limit would bring back G1's evictions of living clients, which lose data. Excusing only the credentials that appeal would need their names in the monitors' orders, and `status` should name them too. Meanwhile, evict the dead client with `rankfs client evict`.

**Test.** `unreachable::limited_credentials_cannot_keep_a_dead_clients_session_alive`, which is expected to fail.
