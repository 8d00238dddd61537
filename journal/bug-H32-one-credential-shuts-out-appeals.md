# H32. One credential can shut out every other's appeals

State: mended

**How it showed.** By reading, and then in a test of the table. One credential took all 65,536 places for appellants. It was not staged with real connections.

**Cause.** The places went to whoever came first. An appeal is what keeps a client that cannot reach its holder from being evicted, so the others would have lost their sessions and locks.

**Mend.** A credential has at most three places for each that is still free, as with [sessions](bug-H18-one-credential-takes-every-session.md).

**Test.** `one_credential_does_not_take_every_appellants_place` in `proto`.

**Cost.** None known.

**Review.** From reading only. Every way out of the table lowers the count. One credential keeps room for 49,152 appellants, which is four for each of 12,000 nodes. Clients that share a credential can still crowd each other out.
