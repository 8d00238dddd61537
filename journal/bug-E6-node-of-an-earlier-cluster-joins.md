# E6. A server or a mount of an earlier file system joins a new one

State: mended

**How it showed.** A file system was made anew in the same folder, at the same addresses, on other pools. A server with the old
`rankfs.toml` took a rank and served it from the old pools, and a mount stored its blocks there. Synced files vanished.

**Cause.** Only the authority told one cluster's nodes from another's, and `init` and `up` keep an authority that they find.

**Mend.** Every certificate names its cluster's id. Both ends of a handshake refuse another cluster's, and a process refuses to
start with a credential that is not for the cluster in its `rankfs.toml`. So the credentials of the earlier cluster, revoked ones
among them, open nothing. The preamble and the messages are as they were.

**Test.** `a_node_of_an_earlier_cluster_with_the_same_authority_is_refused` in `crates/net/tests/driver/hostile.rs`, and
`a_wrong_setup_is_explained`.

**Cost.** Older certificates name no cluster, and must be issued again. A handshake parses the peer's certificate once more. Not
measured.
