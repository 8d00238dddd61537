# G22. False appeals keep a dead client's session and locks for ever

State: mended

**How it showed.** One read-only credential, at more addresses than the rank had other nodes, kept saying that it could not reach the holder. A client that had died was not evicted in 700 s. The mend of [G1](bug-G1-a-holder-that-nobody-reaches.md) brought this. Honest nodes did the same, if they were the majority and no standby suited them.

**Cause.** While most nodes appealed, a holder counted nobody's silence.

**Mend.** An appeal excuses only the client that makes it. It carries the secret of that client's hellos, from which a monitor or a standby works out the client's id, so nobody can appeal for another.

**Test.** `unreachable::limited_credentials_cannot_keep_a_dead_clients_session_alive`, which now allows 60 s.

**Cost.** A field in appeals, and a message of about 10 bytes a client from each monitor and standby every 4 s. A client that dies while it appeals is evicted up to 9 s later than another.

**Review.** While six limited credentials appealed against each holder in turn, a client that had died was still evicted, and nobody else was.
